"""n3 falls behind, here for a full disk, and passes on the answer to a write. Another connection asks for its status.
Then the other members stop, and that connection makes a serializable read.

What happened: the read was answered at a lower revision than the status.
What should: no answer on a connection is older than the one before.
"""

import http.client
import json

from plumbing import Cluster, b64, client_port, judge, mount, until


def revision(path, body):
    link.request("POST", path, json.dumps(body))
    return int(json.load(link.getresponse()).get("header", {}).get("revision", 0))


c = Cluster(3, "--segment-bytes=1MiB --fsync-window=100ms")
mount(c.dir(3), megabytes=32)
c.found()
assert until(lambda: c.put(3, "key", "old")) and until(lambda: c.get(3, "key") == ["old"])
c.fill_disk(3, but=500_000)
c.write_megabytes(1, 8)
written = until(lambda: c.call(3, "/v3/kv/put", {"key": b64("key"), "value": b64("new")}).get("header"))
link = http.client.HTTPConnection("127.0.0.1", client_port(3), timeout=60)
assert until(lambda: revision("/v3/maintenance/status", {}) >= int(written["revision"]))
c.kill(1, 2)
read = revision("/v3/kv/range", {"key": b64("key"), "serializable": True})
judge(0 < read < int(written["revision"]), f"the status was at {written['revision']}, and the read at {read}")
