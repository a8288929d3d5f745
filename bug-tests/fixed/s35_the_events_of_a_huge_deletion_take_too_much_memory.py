"""A client watches a prefix through the JSON gateway, and two million keys under it are deleted.

What happened: the node made all the events at once, at over 300 bytes each with their message.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field


def nested_puts(first):
    puts = (field(2, field(2, field(1, b"k/%07d" % number) + field(2, b"v"))) for number in range(first, first + 64))
    return field(2, field(4, b"".join(puts)))


c, keys = Cluster(1).found(), {"key": b64("k/"), "range_end": b64("k0")}
writer = Connection(1)
for first in range(0, 2_000_000, 4000):
    writer.call("/etcdserverpb.KV/Txn", b"".join(map(nested_puts, range(first, first + 62 * 64, 64))))
    writer.await_answers(but=4)
writer.await_answers()
watch = c.send(1, "/v3/watch", {"create_request": keys}, timeout=60)
watch.readline()
before = c.memory_mb(1, peak=True)
c.call(1, "/v3/kv/deleterange", keys, timeout=60)
events = watch.readline().count(b"DELETE")
assert events > 1_900_000
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"{events} events took {grown} MB")
