"""A client begins two backups of 280 MB, and reads neither. After each it writes all its values again.

What should happen: the node grows by at most 512 MB.
A third backup, whose reader only pauses meanwhile, arrives whole.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field


def put_all():
    for number in range(280):
        writer.call("/etcdserverpb.KV/Put", field(1, b"k%d" % number) + field(2, bytes(1_000_000)))
        writer.await_answers(but=4)
    writer.await_answers()


c = Cluster(1, "--request-timeout=60s --retain-bytes=50MB").found()
writer = Connection(1)
put_all()
before, begun = c.memory_mb(1), set()
third = c.send(1, "/v3/maintenance/snapshot", {}, timeout=60)
third.readline()
for number in range(2):
    deaf = Connection(1, window=1000, on_data=lambda _, number=number: begun.add(number))
    deaf.call("/etcdserverpb.Maintenance/Snapshot", b"")
    assert until(lambda number=number, deaf=deaf: number in begun or deaf.ended, 60)
    put_all()
    if number == 0:
        last = third.read().splitlines()[-1]
grown = c.memory_mb(1) - before
is_whole = last.startswith(b'{"result"') and b"remaining_bytes" not in last
judge(grown > 512 or not is_whole, f"it grew by {grown} MB, and a backup ended with {last[:90]!r}")
