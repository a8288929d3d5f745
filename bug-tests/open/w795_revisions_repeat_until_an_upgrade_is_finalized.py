"""A cluster of 0.1 is upgraded, but not finalized. In a blackout every disk drops the last write.

What happens: the next write gets the same revision.
What should: the revision leaves a gap, as it does once the upgrade is finalized.
"""

import signal
import time

from plumbing import judge, until
from plumbing.operating import old_cluster
from plumbing.power import Moment, need

c = old_cluster(3, "--segment-bytes=1MiB")
for n in c.all:
    c.kill(n, how=signal.SIGTERM)
    c.start(n)
    need(until(c.all_count), f"an upgrade of n{n}")
need(until(lambda: c.put(1, "key", "kept")), "a write")
time.sleep(3)
moment = Moment(c, *c.all)
seen = need(c.put(1, "key", "dropped"), "a last write")
c.cut_power(*c.all)
moment.drop_later_writes()
c.start(*c.all)
later = need(until(lambda: c.put(1, "key", "other")), "a write after the blackout")
judge(later <= seen, f"two writes got the revisions {seen} and {later}")
