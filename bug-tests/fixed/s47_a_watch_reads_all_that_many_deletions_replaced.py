"""700 values of 1 MB are deleted one by one. Later a client watches them from before that, with `prev_kv`.

What happened: the deletions are tiny, so the node took them all at once, and read all their values.
What should: it grows by at most 512 MB, and the watcher gets each event in turn.
"""

import json

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field

# With so long a log, a deletion's entry only points at the value.
c, keys = Cluster(1, "--retain-bytes=16GiB").found(), [b"k%03d" % number for number in range(700)]
writer = Connection(1)
for key in keys:
    writer.call("/etcdserverpb.KV/Put", field(1, key) + field(2, bytes(1_000_000)))
    writer.await_answers(but=4)
writer.await_answers()
start = c.put(1, "other") + 1
assert all("header" in c.call(1, "/v3/kv/deleterange", {"key": b64(key)}) for key in reversed(keys))
assert until(lambda: c.memory_mb(1) < 200, 60)

before, events = c.forget_peak(1), []
create = {"key": b64("k"), "range_end": b64("l"), "start_revision": start, "prev_kv": True}
watch = c.send(1, "/v3/watch", {"create_request": create}, timeout=60)
while len(events) < 30:
    events += json.loads(watch.readline())["result"].get("events", [])
for event, key in zip(events, reversed(keys)):
    assert event["prev_kv"]["key"] == b64(key) and len(event["prev_kv"]["value"]) > 1_000_000
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512, f"it grew by {grown} MB")
