"""900 values of 1 MB are deleted by one request. Later a client watches them from that revision, with `prev_kv`.

What happened: the node read all the values from its log, and held them until the watcher had been sent them.
What should: it grows by at most 512 MB, and sends every one of them.
"""

import json

from plumbing import Cluster, b64, judge, until
from plumbing.grpc import Connection, field


def value(number):
    return b"%04d" % number * 250_000


# With so long a log, the deletion's entry only points at the values.
c, keys = Cluster(1, "--retain-bytes=16GiB").found(), {"key": b64("k"), "range_end": b64("l")}
writer = Connection(1)
for number in range(900):
    writer.call("/etcdserverpb.KV/Put", field(1, b"k%03d" % number) + field(2, value(number)))
    writer.await_answers(but=4)
writer.await_answers()
revision = c.call(1, "/v3/kv/deleterange", keys, timeout=60)["header"]["revision"]
assert until(lambda: c.memory_mb(1) < 200, 60)
before = c.forget_peak(1)
request = {**keys, "start_revision": revision, "prev_kv": True, "fragment": True}
watch = c.send(1, "/v3/watch", {"create_request": request}, timeout=60)
watch.readline()
right, goes_on = 0, True
while goes_on:
    message = json.loads(watch.readline())["result"]
    for event in message["events"]:
        right += event.get("prev_kv", {}).get("value") == b64(value(right))
    goes_on = message.get("fragment")
# Without fragments it is one message, of which this reads only the beginning.
whole = c.send(1, "/v3/watch", {"create_request": {**request, "fragment": False}}, timeout=60)
whole.readline()
begins = whole.read(40)
grown = c.memory_mb(1, peak=True) - before
judge(grown > 512 or right != 900, f"it grew by {grown} MB, and sent {right} values in fragments, and {begins}")
