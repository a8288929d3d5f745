"""A follower is restarted while clients write at three quarters of its --recovery-budget.

What happened: it replayed its own log more slowly than that grew, and never loaded its keys.
What should: it catches up.
"""

import threading
import time

from plumbing import Cluster, judge, until

c = Cluster(3, "--fsync-window=0s --recovery-budget=8MB").found()
leader = c.leader()
follower = leader % 3 + 1
c.write_megabytes(leader, 8)


def write():
    due = time.monotonic()
    while True:
        c.put(leader, "key", bytes(300_000))
        due += 0.05
        time.sleep(max(0, due - time.monotonic()))


c.kill(follower)
threading.Thread(target=write, daemon=True).start()
c.start(follower)
judge(not until(lambda: c.status(follower).get("loaded"), 60), "it has not loaded its keys in 60 s")
