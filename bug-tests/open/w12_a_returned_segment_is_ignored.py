"""An entry in a recycled segment is ruined on four nodes. On the fifth, that segment's file has been moved away. The loss
is reported, and the file is moved back.

What happens: the node now has two files for one segment, and never looks at the second. The cluster stays `lost`.
What should: the entry is found.
"""

import time

from plumbing import SCRATCH, Cluster, judge, until

c = Cluster(flags="--segment-bytes=256KiB --retain-bytes=4MiB --verify-on-start=full --fsync-window=200ms").found()


def write_into_a_recycled_segment():
    for round in range(60):
        marker = b"<%d>" % round
        assert all(c.put(1, "key", bytes(3000)) for _ in range(49)) and c.put(1, "key", marker)
        time.sleep(0.2)
        if c.segment_with(1, marker).name.count("-") == 5:
            return marker
    raise AssertionError("no segment was recycled")


marker = write_into_a_recycled_segment()
assert all(c.put(1, "later") for _ in range(5))
time.sleep(1)
c.kill(*c.all)
segment = c.segment_with(1, marker)
moved = segment.rename(SCRATCH / "moved")
for n in (2, 3, 4, 5):
    c.ruin(n, marker)
c.start(*c.all)
assert until(lambda: c.state(1) == "lost"), "a checkpoint stands for the entry"
c.kill(1)
moved.rename(segment)
c.start(1)
judge(not until(c.is_healthy), f"with the file back: {c.states()}")
