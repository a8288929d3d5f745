"""The segments of a running node are deleted, as by a clean-up of "log files", just after a pass of the scrubber.

What happens: it goes on acknowledging writes into files that have no name, until the next pass.
What should: promise 2. The cluster stops taking writes. This allows it two seconds.
"""

import time

from plumbing import Cluster, judge, until


def passes():
    return c.status(1)["counters"]["scrub_passes"]


c = Cluster(1).found()
assert c.put(1, "key")
# The pause between two passes grows with the time since the start.
time.sleep(20)
before = passes()
assert until(lambda: passes() > before, 60)
for segment in c.segments(1):
    segment.unlink()
began, last = time.monotonic(), 0
while last < 8 and c.put(1, "later"):
    last = time.monotonic() - began
    time.sleep(0.05)
judge(last > 2, f"a write was acknowledged {last:.1f} s after the deletion")
