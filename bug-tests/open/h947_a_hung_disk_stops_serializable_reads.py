"""One member's disk hangs in a write, and a client asks that member for a serializable read.

What happens: it is refused.
What should: it is answered from memory, since it needs no leader.
"""

import subprocess

from plumbing import SCRATCH, Cluster, b64, judge, until
from plumbing.power import need

c = Cluster(3)
c.dir(3).mkdir(parents=True, exist_ok=True)
subprocess.run(["mkfs.ext4", "-q", SCRATCH / "disk.img", "256M"], check=True)
subprocess.run(["mount", "-o", "loop", SCRATCH / "disk.img", c.dir(3)], check=True)
c.found()
need(until(lambda: c.put(1, "key") and c.get(3, "key")), "the key on n3")


def refusal() -> dict | None:
    c.put(1, "other")
    answer = c.call(3, "/v3/kv/range", {"key": b64("key"), "serializable": True})
    return None if "kvs" in answer else answer


subprocess.run(["fsfreeze", "--freeze", c.dir(3)], check=True)
try:
    refused = until(refusal, 15)
finally:
    subprocess.run(["fsfreeze", "--unfreeze", c.dir(3)], check=True)
judge(bool(refused), f"it answered {refused}")
