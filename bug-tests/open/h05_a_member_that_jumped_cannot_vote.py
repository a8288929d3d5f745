"""n5 is down until the log is trimmed past it. It returns with a whole disk, and jumps. Then the leader and one more fail.

What happens: n5 may not vote until it has fetched all the retained log, although it needs only the checkpoint and what
follows. The sizes are a scale model of 2 GB at 20 MB/s.
What should: promise 5. Nothing was ever damaged on these three.
"""

import time

from plumbing import Cluster, judge, until

c = Cluster(flags="--recovery-budget=2MB --retain-bytes=100MB").found()
time.sleep(3)
c.kill(5)
c.write_megabytes(3, 140)
assert until(lambda: c.put(3, "key") and c.status(3)["first_index"] > 10, 60)
time.sleep(12)
c.start(5)
assert until(lambda: c.status(5).get("last_index", 0) > 140)
leader = c.leader()
c.kill(leader, leader % 4 + 1)
seconds = c.seconds_to_write((leader + 1) % 4 + 1)
judge(seconds > 30, f"no write for {seconds:.0f} s: {c.states()}")
