"""A backup of 280 MB is read slowly while every key is overwritten. During a second one, every key is deleted.

Without the fix: both are given up, and the second had the last copy of those keys.
What should happen: both arrive whole.
"""

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field
from plumbing.power import need


def put_all(after_each=lambda: None):
    for number in reversed(range(280)):
        writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, bytes(1_000_000)))
        writer.await_answers(but=4)
        after_each()
    writer.await_answers()


c = Cluster(1, "--request-timeout=60s --retain-bytes=50MB").found()
writer = Connection(1)
put_all()
first = c.send(1, "/v3/maintenance/snapshot", {}, timeout=60)
parts = []
put_all(lambda: parts.append(first.read(200_000)))
ends = [b"".join([*parts, first.read()]).splitlines()[-1]]
second = c.send(1, "/v3/maintenance/snapshot", {}, timeout=60)
second.readline()
need(c.call(1, "/v3/kv/deleterange", {"key": b64("k"), "range_end": b64("l")}, timeout=60).get("deleted"), "a deletion")
ends.append(second.read().splitlines()[-1])
judge(not all(end.startswith(b'{"result"') for end in ends), f"the backups ended with {[end[:90] for end in ends]}")
