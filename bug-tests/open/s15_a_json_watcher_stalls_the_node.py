"""An ordinary client watches a prefix through the JSON gateway, and 750,000 keys under it are deleted.

What happens: the events are turned into JSON on the node's own thread, which meanwhile answers nothing and sends no
heartbeat.
What should: the node never takes a second to answer.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field


def nested_puts(first):
    puts = (field(2, field(2, field(1, b"k/%07d" % number) + field(2, b"v"))) for number in range(first, first + 64))
    return field(2, field(4, b"".join(puts)))


c, keys = Cluster(1).found(), {"key": b64("k/"), "range_end": b64("k0")}
writer = Connection(1)
for first in range(0, 750_000, 4000):
    writer.call("/etcdserverpb.KV/Txn", b"".join(map(nested_puts, range(first, first + 62 * 64, 64))))
    writer.await_answers(but=4)
writer.await_answers()
watch = c.send(1, "/v3/watch", {"create_request": keys}, timeout=60)
watch.readline()
before, pool, longest = c.memory_mb(1, peak=True), ThreadPoolExecutor(), 0
deletion = pool.submit(c.call, 1, "/v3/kv/deleterange", keys, timeout=60)
events = pool.submit(watch.readline)
while not events.done():
    began = time.monotonic()
    c.call(1, "/version")
    longest = max(longest, time.monotonic() - began)
    time.sleep(0.01)
assert int(deletion.result()["deleted"]) > 700_000
judge(longest > 1, f"the node answered nothing for {longest:.1f} s, and grew by {c.memory_mb(1, peak=True) - before} MB")
