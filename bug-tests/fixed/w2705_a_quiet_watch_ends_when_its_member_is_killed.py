"""`etcdctl watch` follows a quiet prefix while the log moves on. Its member is killed, and restarts.

The watch has missed nothing, and nobody has compacted. So it must get the next event, also if that comes before it has resumed.
"""

from plumbing import Cluster, b64, judge, until
from plumbing.power import need
from plumbing.watching import SHORT_LOG, watch_with_etcdctl

c = Cluster(1, SHORT_LOG).found()
printed = watch_with_etcdctl(c, 1, "quiet", "--prefix")
need(c.put(1, "quiet", "first") and until(lambda: "first" in printed()), "an event")
later = need(c.put(1, "busy") and c.put(1, "busy"), "later writes")


def is_trimmed():
    c.write_megabytes(1, 1)
    return "compacted" in c.call(1, "/v3/kv/range", {"key": b64("quiet"), "revision": later}).get("message", "")


need(until(is_trimmed, 60), "a trimmed log")
c.kill(1)
c.start(1)
need(until(lambda: c.put(1, "quiet/new", "second")), "a write after the restart")
need(until(lambda: "second" in printed() or "compacted" in printed()), "a watch that is resumed")
judge("second" not in printed(), f"it printed: {printed()}")
