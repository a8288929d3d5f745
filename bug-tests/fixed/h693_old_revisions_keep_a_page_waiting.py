"""One address keeps 50 gets of single keys at old revisions under way. Another lists 1,000 keys in pages of 500.

What happened: the second page, at the first one's revision, never had its turn.
What should: it is served.
"""

import random
import threading
import time

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field

AT_ONCE = 50
c = Cluster(1).found()
other = Connection(1)

def write(count):
    for i in range(count):
        other.call("/etcdserverpb.KV/Put", field(1, b"k%d" % (i % 20)) + field(2, bytes(2000)))
        other.await_answers(but=500)
    other.await_answers()

def read_old_revisions():
    while True:
        other.call("/etcdserverpb.KV/Range", field(1, b"k%d" % random.randrange(20)) + field(4, random.randrange(100, 5000)))
        other.await_answers(but=AT_ONCE - 1)

def page(start, **more):
    return c.call(1, "/v3/kv/range", {"key": b64(start), "range_end": b64("pods0"), "limit": 500, **more}, timeout=30)

for group in range(10):
    c.put_keys(1, [f"pods/{group}{n:02}" for n in range(100)])
revision = page("pods/")["header"]["revision"]
c.put(1, "pods/700", "changed")
write(40_000)
threading.Thread(target=read_old_revisions, daemon=True).start()
time.sleep(1)
began, before = time.monotonic(), other.ended
second = page("pods/500", revision=revision)
said = second.get("error") or f"{len(second['kvs'])} keys"
judge("error" in second, f"page 2: {said} after {time.monotonic() - began:.2f} s, while {other.ended - before} of the other's gets ended")
