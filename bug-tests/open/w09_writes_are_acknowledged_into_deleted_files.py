"""The segments of five running nodes are deleted, as by a clean-up of "log files", just after a pass of the scrubber.

What happens: they go on acknowledging writes into files that have no name, until the next pass.
What should: promise 2. The cluster stops taking writes. This allows it two seconds.
"""

import time

from plumbing import Cluster, judge, until


def passes():
    return min(c.status(n)["counters"]["scrub_passes"] for n in c.all)


c = Cluster().found()
assert c.put(1, "key")
# The pause between two passes grows with the time since the start.
time.sleep(20)
before = passes()
until(lambda: passes() > before, 20)
for n in c.all:
    for segment in c.segments(n):
        segment.unlink()
began, last = time.monotonic(), 0
while last < 8 and c.put(1, "later"):
    last = time.monotonic() - began
    time.sleep(0.05)
judge(last > 2, f"a write was acknowledged {last:.1f} s after the deletion")
