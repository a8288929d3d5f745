"""Five members are within their quota, on slow links. One call deletes 120 MB of keys' names, and nobody watches or lists.

What happened: the leader made a copy of the entry for each peer.
What should: no node needs more than 1.25 times the quota plus 512 MiB.
"""

from plumbing import Cluster, b64, judge, launch, until
from plumbing.crowds import put_long_names
from plumbing.power import need

QUOTA = 256 << 20
STATED_MB = (QUOTA * 5 // 4 + (512 << 20)) // 1024 // 1000
c = Cluster(5, f"--quota-backend-bytes={QUOTA}").found()
put_long_names(c, megabytes=120)
cap = "tc qdisc add dev lo root tbf rate 1gbit burst 256k latency 50ms"
need(launch(*cap.split()).wait() == 0, "a kernel that caps links")
c.call(c.leader(), "/v3/kv/deleterange", {"key": b64("k"), "range_end": b64("l")}, timeout=60)
need(until(lambda: all(c.status(n).get("keys") == 0 for n in c.all), 60), "a deletion")
peaks = [c.memory_mb(n, peak=True) for n in c.all]
judge(max(peaks) > STATED_MB, f"the members took {peaks} MB, and are said to need {STATED_MB}")
