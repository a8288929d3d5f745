"""n3 falls behind, here for a full disk. It passes on the answer to a write, and then the other members stop.

What happened: it refused every client's serializable reads for as long as there was no leader.
What should: it answers them, but shows the connection that wrote nothing older than its write.
"""

import http.client
import json

from plumbing import Cluster, b64, client_port, judge, mount, until


def call(path, body):
    link.request("POST", path, json.dumps(body))
    return json.load(link.getresponse())


c = Cluster(3, "--segment-bytes=1MiB --fsync-window=100ms")
mount(c.dir(3), megabytes=32)
c.found()
assert until(lambda: c.put(3, "key", "old")) and until(lambda: c.get(3, "key") == ["old"])
c.fill_disk(3, but=500_000)
c.write_megabytes(1, 8)
link = http.client.HTTPConnection("127.0.0.1", client_port(3), timeout=60)
assert until(lambda: "header" in call("/v3/kv/put", {"key": b64("key"), "value": b64("new")}))
c.kill(1, 2)
read = {"key": b64("key"), "serializable": True}
other = c.call(3, "/v3/kv/range", read, timeout=60)
own = call("/v3/kv/range", read)
goes_back = "kvs" in own and own["kvs"][0]["value"] != b64("new")
judge("kvs" not in other or goes_back, f"another connection gets {other}, and the writer's {own}")
