"""500 calls wait for locks. The key ahead of each has a value of 1.3 MB when it begins to wait, and is emptied afterwards.

What happened: each waiter kept the value that it had seen, which neither the quota nor its address's share counted.
What should: the node grows by at most 512 MB.
"""

from plumbing import Cluster, judge, until
from plumbing.grpc import Connection, field

WAITERS, AT_ONCE = 500, 20


def put_ahead(names, value):
    for name in names:
        writer.call("/etcdserverpb.KV/Put", field(1, name + b"/ahead") + field(2, value))
        writer.await_answers(but=4)
    writer.await_answers()


c = Cluster(1, "--request-timeout=60s --retain-bytes=50MB").found()
lease = int(c.call(1, "/v3/lease/grant", {"TTL": 600})["ID"])
before, writer, waiters = c.forget_peak(1), Connection(1), Connection(1)
for first in range(0, WAITERS, AT_ONCE):
    names = [b"%d" % number for number in range(first, first + AT_ONCE)]
    put_ahead(names, bytes(1_300_000))
    for name in names:
        waiters.call("/v3lockpb.Lock/Lock", field(1, name) + field(2, lease))
    assert until(lambda: c.status(1).get("watches") == waiters.calls, 60)
    put_ahead(names, b"")
grown = c.memory_mb(1) - before
judge(grown > 512, f"it grew by {grown} MB")
