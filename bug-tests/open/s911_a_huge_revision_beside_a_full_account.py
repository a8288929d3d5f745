"""One address fills its account with connections, and with answers that it does not read. It then watches a past deletion
of 132 MB of keys, and reads none of it.

What happens: a watcher is given a revision whole, whatever else its address holds.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field

c = Cluster(1, "--request-timeout=60s --retain-bytes=16GiB").found()
writer = Connection(1)
puts = [(b"a%d" % n, bytes(1_000_000)) for n in range(10)] + [(b"k%d" % n + bytes(100_000), b"") for n in range(1320)]
for key, value in puts:
    writer.call("/etcdserverpb.KV/Put", field(1, key) + field(2, value))
    writer.await_answers(but=16)
writer.await_answers()
deletion = c.call(1, "/v3/kv/deleterange", {"key": b64("k"), "range_end": b64("l")}, timeout=60)
until(lambda: c.memory_mb(1) < 150, 8)
before, deaf = c.forget_peak(1), Connection(1, window=0)
watches = deaf.call("/etcdserverpb.Watch/Watch", end=False)
idle = [Connection(1, reads=False) for _ in range(1900)]
for connection in idle:
    connection.socket.sendall((16_384).to_bytes(3, "big") + b"\xff" + bytes(16_000))
for end in [b"b"] * 25 + [b"a3"] * 50:
    deaf.call("/etcdserverpb.KV/Range", field(1, b"a") + field(2, end))
until(lambda: c.memory_mb(1) - before > 350, 10)
deaf.send(watches, field(1, field(1, b"k") + field(2, b"l") + field(3, int(deletion["header"]["revision"]))))
until(lambda: c.memory_mb(1, peak=True) - before > 512, 20)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
