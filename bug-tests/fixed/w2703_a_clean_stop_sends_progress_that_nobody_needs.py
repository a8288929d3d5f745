"""A watcher has not asked for progress. History from before its place is compacted, and its member stops cleanly.

It must get no message without an event, as from etcd. A program that expects one would crash.
"""

import signal

from plumbing import Cluster, judge, until
from plumbing.power import need
from plumbing.watching import watch

c = Cluster(1).found()
old = need(c.put(1, "other") and c.put(1, "other"), "two writes")
messages = watch(c, 1, "quiet")
need(all(c.put(1, "other") for _ in range(20)), "later writes")
need("header" in c.call(1, "/v3/kv/compaction", {"revision": old}), "a compaction")
c.kill(1, how=signal.SIGTERM)
unasked = until(lambda: [it for it in messages[1:] if not it.get("canceled")], 3)
judge(bool(unasked), f"after its confirmation it got {unasked}")
