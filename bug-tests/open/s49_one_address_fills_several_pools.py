"""One address takes its share of several pools at once: streams, watches, unread answers and unfinished requests.

What happens: each share fits into 512 MB, and together they do not.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

c = Cluster(1).found()
assert c.put(1, "large", bytes(1_000_000))
before, watchers = c.memory_mb(1), [Connection(1) for _ in range(4)]
for number in range(16_000):
    create = field(1, field(1, b"%06000d" % number))
    watchers[number % 4].call("/etcdserverpb.Watch/Watch", create, end=False)
assert until(lambda: c.status(1).get("watches") == 16_000, 60)
deaf = [Connection(1, window=0) for _ in range(50)]
for connection in deaf * 5:
    connection.call("/etcdserverpb.KV/Range", field(1, b"large"))
for _ in range(100):
    unfinished = Connection(1)
    unfinished.send(unfinished.call("/etcdserverpb.KV/Put", end=False), bytes(1_000_000))
until(lambda: c.memory_mb(1) - before > 512, 10)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
