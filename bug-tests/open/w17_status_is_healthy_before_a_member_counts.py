"""A member returns after an absence, as in a rolling upgrade, whose next step waits for `caulk status` to say healthy.

What happens: it says so at once, while the member counts in no quorum for another --fsync-window. To stop the next
member then stops all writes.
What should: it says healthy only once the member counts.
"""

import json
import time

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster(flags="--fsync-window=5s").found()
c.kill(5)
assert until(lambda: c.put(1, "key") and all(c.status(n).get("away") for n in c.running))
time.sleep(7)
c.start(5)
assert until(lambda: json.loads(caulk("status", "--json", endpoints(*c.all))[1])["condition"] == "healthy", 60)
counts = c.status(5)["counts"]
judge(not counts, f"the cluster is called healthy, and n5 counts: {counts}")
