"""One address takes its share of watch streams and of connections, and then has the node hold old revisions for it. It reads them
in transactions that write, because those count against no share.

What happens: each fits into 512 MB, and together they do not.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

c = Cluster(1, "--request-timeout=60s").found()
writer = Connection(1)
for number in range(540):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, bytes(1_000_000)))
    writer.await_answers(but=4)
writer.await_answers()
revision = c.put(1, "other")
assert all(c.put(1, f"k{number:03}") for number in range(540))
assert until(lambda: c.memory_mb(1) < 200, 60)
until(lambda: c.memory_mb(1) < 100, 5)

before, watchers = c.forget_peak(1), [Connection(1) for _ in range(4)]
for number in range(16_000):
    watchers[number % 4].call("/etcdserverpb.Watch/Watch", field(1, field(1, b"w")), end=False)
assert until(lambda: c.status(1).get("watches") == 16_000, 60)
idle = [Connection(1, reads=False) for _ in range(1900)]
for connection in idle:
    connection.socket.sendall((16_384).to_bytes(3, "big") + b"\xff" + bytes(16_000))
for first in range(0, 540, 180):
    keys_only = field(1, b"k%03d" % first) + field(2, b"k%03d" % (first + 180)) + field(4, revision) + field(8, 1)
    writer.call("/etcdserverpb.KV/Txn", field(2, field(1, keys_only)) + field(2, field(2, field(1, b"other"))))
writer.await_answers()
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
