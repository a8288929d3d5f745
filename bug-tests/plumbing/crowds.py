"""Very many keys."""

from .cluster import Cluster
from .grpc import Connection, field
from .machine import until
from .power import need


def put_long_names(cluster: Cluster, megabytes: int, lease: int = 0) -> None:
    """Keys from `k` up to `l`, whose names have 1,000 bytes."""
    writer = Connection(cluster.leader())
    for lot in range(megabytes * 10):
        names = [(b"k%d/%d/" % (lot, n)).ljust(1000, b"x") for n in range(100)]
        puts = [field(2, field(2, field(1, name) + field(3, lease))) for name in names]
        writer.call("/etcdserverpb.KV/Txn", b"".join(puts))
        writer.await_answers(but=4)
    writer.await_answers()
    need(until(lambda: cluster.status(1).get("keys", 0) >= megabytes * 1000), "all the keys")
