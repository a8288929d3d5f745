"""`etcdctl watch` follows one quiet prefix among a thousand that come and go, while the log moves on. Its member is killed, and restarts.

What happens: the watch ends as "compacted", although it missed nothing and nobody compacted.
What should: it gets the next event, as it does after a clean stop.
"""

from plumbing import Cluster, b64, judge, until
from plumbing.power import need
from plumbing.watching import SHORT_LOG, watch_with_etcdctl

c = Cluster(1, SHORT_LOG).found()
printed = watch_with_etcdctl(c, 1, "jobs/500/", "--prefix")
need(c.put(1, "jobs/500/state", "first") and until(lambda: "first" in printed()), "an event")
need(all(c.put(1, f"jobs/{n:03}/state") for n in range(1000) if n != 500), "later writes")
for first, end in ("jobs/", "jobs/500/"), ("jobs/501/", "jobs0"):
    need(c.call(1, "/v3/kv/deleterange", {"key": b64(first), "range_end": b64(end)}).get("deleted"), "deletions")
later = need(c.put(1, "other"), "a last write")


def is_trimmed():
    c.write_megabytes(1, 1)
    return "compacted" in c.call(1, "/v3/kv/range", {"key": b64("jobs"), "revision": later}).get("message", "")


need(until(is_trimmed, 60), "a trimmed log")
c.kill(1)
c.start(1)
need(until(lambda: c.put(1, "jobs/500/state", "second")), "a write after the restart")
need(until(lambda: "second" in printed() or "compacted" in printed()), "a watch that is resumed")
judge("second" not in printed(), f"it printed: {printed()}")
