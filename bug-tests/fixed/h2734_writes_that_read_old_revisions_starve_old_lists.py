"""Each read of the disk takes 1 ms. Four callers send transactions that count 50 keys at an old revision, and put a key.

What happened: another address asked for the first page of a list at that revision, and timed out.
What should: the addresses take turns.
"""

import os
import random
import threading
import time

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field
from plumbing.power import need
from plumbing.slow_disk import slow_disk, slow_down

KEYS, OLD = 4000, 7000
c = Cluster(1)
c.start(1, env=slow_disk(read_ms=1))
c.init()
keys = [*range(KEYS), *random.choices(range(KEYS), k=2 * KEYS)]
need(all(c.put(1, f"k{key:04}", os.urandom(5000)) for key in keys), "the keys")
busy = Connection(1)


def transact():
    while True:
        first = random.randrange(KEYS - 50)
        count = field(1, b"k%04d" % first) + field(2, b"k%04d" % (first + 50)) + field(4, OLD + first % 500) + field(9, 1)
        busy.call("/etcdserverpb.KV/Txn", field(2, field(1, count)) + field(2, field(2, field(1, b"mark"))))
        busy.await_answers(but=3)


slow_down()
threading.Thread(target=transact, daemon=True).start()
time.sleep(2)
began, before = time.monotonic(), busy.ended
page = c.call(1, "/v3/kv/range", {"key": b64("k"), "range_end": b64("l"), "limit": 20, "revision": OLD}, timeout=30)
# With turns it waits for a few of them, however slow the machine is.
need("kvs" in page or busy.ended - before > 20, "transactions that are answered")
judge("error" in page, f"{page.get('error', 'a page')} after {time.monotonic() - began:.1f} s, beside {busy.ended - before} transactions")
