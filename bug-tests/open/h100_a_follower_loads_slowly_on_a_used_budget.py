"""A follower is restarted while clients write at three quarters of its --recovery-budget. The whole budget would replay its log in 8 s.

What happens: it gains ground only with what the clients leave, and has not loaded its keys after 15 s.
What should: it is soon ready.
"""

import threading
import time

from plumbing import Cluster, judge, until

c = Cluster(3, "--fsync-window=0s --recovery-budget=8MB").found()
leader = c.leader()
follower = leader % 3 + 1
c.write_megabytes(leader, 64)


def write():
    due = time.monotonic()
    while True:
        c.put(leader, "key", bytes(300_000))
        due += 0.05
        time.sleep(max(0, due - time.monotonic()))


c.kill(follower)
threading.Thread(target=write, daemon=True).start()
c.start(follower)
judge(not until(lambda: c.status(follower).get("loaded"), 15), "it has not loaded its keys in 15 s")
