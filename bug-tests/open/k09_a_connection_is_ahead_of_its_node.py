"""n3 falls behind, here for a full disk. It passes on the answer to a write, and then the other members stop.

What happens: it refuses serializable reads on the connection that wrote, for as long as there is no leader.
What should: serializable reads need no leader.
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
own = call("/v3/kv/range", read)
judge("kvs" not in own, f"the writer's connection gets {own}")
