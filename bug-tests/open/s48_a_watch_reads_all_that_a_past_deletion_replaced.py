"""900 values of 1 MB are deleted by one request. Later a client watches them from that revision, with `prev_kv`.

What happens: the node reads all the values from its log, and holds them until the watcher has been sent them.
What should: it grows by at most 512 MB.
"""

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field

# With so long a log, the deletion's entry only points at the values.
c, keys = Cluster(1, "--retain-bytes=16GiB").found(), {"key": b64("k"), "range_end": b64("l")}
writer = Connection(1)
for number in range(900):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, bytes(1_000_000)))
    writer.await_answers(but=4)
writer.await_answers()
revision = c.call(1, "/v3/kv/deleterange", keys, timeout=60)["header"]["revision"]
assert until(lambda: c.memory_mb(1) < 200, 60)
before = c.forget_peak(1)
watch = c.send(1, "/v3/watch", {"create_request": {**keys, "start_revision": revision, "prev_kv": True}}, timeout=60)
watch.readline()
begins = watch.read(40)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB, and sent {begins}")
