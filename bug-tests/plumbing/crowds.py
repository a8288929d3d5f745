"""Very many streams, and very many keys."""

import base64

from .cluster import Cluster, b64
from .grpc import Connection, field
from .machine import until
from .power import need


def open_tails(cluster: Cluster, addresses: list[str], each: int) -> list[Connection]:
    """One connection to node 1 from each address, with so many Tails that wait at the end of the log."""
    receipt = need(cluster.call(1, "/v3/log/append", {"data": b64("first")}).get("receipt"), "a record")
    index = int(receipt["index"])
    request = field(1, index + 1) + field(2, field(1, index) + field(2, base64.b64decode(receipt["hash"])))
    connections = [Connection(1, source=(address, 0)) for address in addresses]
    for connection in connections:
        for _ in range(each):
            connection.call("/caulk.v1.Log/Tail", request)
    return connections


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
