"""A member returns 90 MB behind, and is sent the log in order. The leader dies just after that member has forwarded a put.

What happens: the put times out after 13 s, although a later one through the same member is acknowledged at once.
What should: both are acknowledged.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import Cluster, judge, until
from plumbing.power import need

c = Cluster(5, "--recovery-budget=3MB --segment-bytes=2MiB").found()
leader = c.leader()
laggard = next(n for n in c.all if n != leader)
for number in range(150):
    if number == 60:
        c.kill(laggard)
    need(c.put(leader, f"large/{number}", os.urandom(1_000_000)), "a large value")
c.start(laggard)
need(until(lambda: c.put(laggard, "first")), "a write through the laggard")
c.send_signal(signal.SIGSTOP, leader)
with ThreadPoolExecutor() as pool:
    early = pool.submit(c.put, laggard, "early", timeout=30)
    time.sleep(0.05)
    c.kill(leader)
    c.start(leader)
    need(until(lambda: c.put(laggard, "later")), "a later write")
judge(early.result() is None, f"the early put got the revision {early.result()}")
