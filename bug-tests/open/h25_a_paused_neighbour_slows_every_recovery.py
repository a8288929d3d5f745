"""A process is paused while it holds the lock of the machine's budget. This program plays that neighbour. A node that
shares its --run-dir is restarted, with 300 MB of keys.

What happens: each draw on the budget, of 1 MiB at most, first tries the lock for 25 ms. With 1.4 GB that takes 40 s.
What should: a paused process holds nobody up.
"""

import fcntl
import time

from plumbing import Cluster, judge, until


def time_a_restart():
    c.kill(1)
    c.start(1)
    return c.seconds_to_write(1)


c = Cluster(1).found()
assert all(until(lambda: c.put(1, f"key{number}", bytes(1 << 20))) for number in range(300))
time.sleep(10)
usual = time_a_restart()
budget = next(c.run_dir(1).glob("budget-*")).open()
fcntl.flock(budget, fcntl.LOCK_EX)
slowed = time_a_restart()
judge(slowed > usual + 4, f"the first write after a restart came in {usual:.1f} s, and beside the neighbour in {slowed:.1f} s")
