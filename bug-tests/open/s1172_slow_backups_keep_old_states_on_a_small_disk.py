"""A client begins two backups of 320 MB, and reads both slowly. After beginning each, it writes all its values again.
The member's disk is about as large as the manual asks.

What happens: each backup keeps most of an old state in memory.
What should: the node grows by at most 512 MB.
"""

from plumbing import SCRATCH, Cluster, judge, mount
from plumbing.grpc import Connection, field


def put_all():
    for number in reversed(range(320)):
        writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, bytes(1_000_000)))
        writer.await_answers(but=4)
        for backup, parts in backups:
            parts.append(backup.read(60_000))
    writer.await_answers()


mount(SCRATCH / "disk", 3300)
c = Cluster(1, "--request-timeout=60s --retain-bytes=50MB --segment-bytes=8MiB", home=SCRATCH / "disk").found()
writer = Connection(1)
backups: list[tuple] = []
put_all()
before = c.memory_mb(1)
for _ in range(2):
    backups.append((c.send(1, "/v3/maintenance/snapshot", {}, timeout=60), []))
    put_all()
grown = c.memory_mb(1) - before
judge(grown > 512, f"it grew by {grown} MB")
