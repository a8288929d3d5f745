"""One address takes its share of watch streams and of connections, writes 300 MB that it overwrites at once, and reads none of
the events.

What happens: what the node keeps of the writes, and the events that wait in it, count against no account. Each part fits
into 512 MB, and together they do not.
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
for number in range(1500):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % number) + field(2, bytes(200_000)))
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % number))
    writer.await_answers(but=8)
writer.await_answers()
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
