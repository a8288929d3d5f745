"""40 MB of keys are written in no order, and deleted by one request. Later a client watches that, with `prev_kv`.

What happened: the node read its whole log for each 256 KiB that it sent.
What should: it reads it a few times.
"""

import json
import random
from pathlib import Path

from plumbing import Cluster, b64, judge
from plumbing.grpc import Connection, field


def megabytes_read():
    return int(Path(f"/proc/{c.running[1].pid}/io").read_text().split()[1]) // 1_000_000


c, keys = Cluster(1, "--retain-bytes=16GiB").found(), {"key": b64("k"), "range_end": b64("l")}
names, writer = [b"k%05d" % number for number in range(20_000)], Connection(1)
random.Random(1).shuffle(names)
for first in range(0, len(names), 100):
    puts = [field(2, field(1, name) + field(2, name * 333)) for name in names[first : first + 100]]
    writer.call("/etcdserverpb.KV/Txn", b"".join(field(2, put) for put in puts))
    writer.await_answers(but=4)
writer.await_answers()
revision = c.call(1, "/v3/kv/deleterange", keys, timeout=60)["header"]["revision"]
c.write_megabytes(1, 12)
before = megabytes_read()
watch = c.send(1, "/v3/watch", {"create_request": {**keys, "start_revision": revision, "prev_kv": True}}, timeout=120)
watch.readline()
events = json.loads(watch.readline())["result"]["events"]
assert [event["prev_kv"]["value"] for event in events] == [b64(name * 333) for name in sorted(names)]
read = megabytes_read() - before
judge(read > 1000, f"it read {read} MB")
