"""Many transactions each read 3 MB at eleven old revisions, and then wait their turn for 150 MB at another.

What happened: each kept its small views while it waited, and nothing counted them.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field


def put_all(puts):
    for key, value in puts:
        writer.call("/etcdserverpb.KV/Put", field(1, key) + field(2, value))
        writer.await_answers(but=4)
    writer.await_answers()


def read(first, end, revision):
    keys_only = field(1, b"k%03d" % first) + field(2, b"k%03d" % end) + field(4, revision) + field(8, 1)
    return field(2, field(1, keys_only))


c = Cluster(1, "--request-timeout=60s").found()
writer, keys = Connection(1), [b"k%03d" % number for number in range(153)]
put_all((key, bytes(1_000_000)) for key in keys)
oldest = c.put(1, "other")
put_all((b"other", b"") for _ in range(100 * 12))
put_all((key, b"") for key in keys)
c.write_megabytes(1, 50)
assert until(lambda: c.memory_mb(1) < 200, 60)

before = c.forget_peak(1)
for revision in range(oldest, oldest + 100 * 12, 12):
    small = b"".join(read(0, 3, revision + number) for number in range(11))
    writer.call("/etcdserverpb.KV/Txn", small + read(3, 153, revision + 11))
until(lambda: writer.calls == writer.ended, 10)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
