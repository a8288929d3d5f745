"""A node restarts with a whole disk, while its peers are down.

What happens: it refuses every serializable read, and yet its probe for such reads passes.
What should: the two agree.
"""

import time

from plumbing import Cluster, b64, judge, until

c = Cluster(3).found()
assert c.put(1, "key")
time.sleep(1)
c.kill(*c.all)
c.start(1)
assert until(lambda: c.state(1))
time.sleep(5)
read = c.call(1, "/v3/kv/range", {"key": b64("key"), "serializable": True})
probe = c.call(1, "/health?serializable=true")
judge(("header" in read) != (probe.get("health") == "true"), f"the probe gives {probe}, and the read {read}")
