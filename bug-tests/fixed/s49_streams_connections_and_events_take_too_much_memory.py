"""One address takes its share of watch streams and of connections, writes 300 MB that it overwrites at once, and reads none of
the events.

What happened: each stream took 20 kB, which left no room for the events that wait in the node.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

c = Cluster(1, "--request-timeout=60s").found()
writer = Connection(1)
before, watchers = c.forget_peak(1), [Connection(1, window=0) for _ in range(4)]
for number in range(16_000):
    watchers[number % 4].call("/etcdserverpb.Watch/Watch", field(1, field(1, b"k%d" % number)), end=False)
assert until(lambda: c.status(1).get("watches") == 16_000, 60)
idle = [Connection(1, reads=False) for _ in range(1900)]
for connection in idle:
    connection.socket.sendall((16_384).to_bytes(3, "big") + b"\xff" + bytes(16_000))
for first in range(0, 1500, 10):
    # A small put overtakes a large one that is under way. The large value would then stay, as data within the quota.
    for value in bytes(200_000), b"":
        for number in range(first, first + 10):
            writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % number) + field(2, value))
        writer.await_answers()
assert until(lambda: c.status(1)["revision"] == 3001) and c.status(1)["state_bytes"] < 1_000_000
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
