"""A client begins two backups of 280 MB, and reads both slowly. After beginning each, it writes all its values again.

What happens: each backup keeps most of an old state.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge
from plumbing.grpc import Connection, field


def put_all():
    for number in range(280):
        writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % number) + field(2, bytes(1_000_000)))
        writer.await_answers(but=4)
        for backup in backups:
            backup.read(60_000)
    writer.await_answers()


c = Cluster(1, "--request-timeout=60s --retain-bytes=50MB").found()
writer, backups = Connection(1), []
put_all()
before = c.memory_mb(1)
for _ in range(2):
    backups.append(c.send(1, "/v3/maintenance/snapshot", {}, timeout=60))
    put_all()
grown = c.memory_mb(1) - before
judge(grown > 512, f"it grew by {grown} MB")
