"""The leader of an idle cluster freezes, and a client then writes through a follower. The quickest of three tries
counts.

What happens: the write takes about a second.
What should: it takes about 200 ms, as in a busy cluster.
"""

import signal
import time

from plumbing import judge
from plumbing.racks import Racks

c = Racks("aabbc").found()
pauses = []
for _ in range(3):
    leader = c.leader()
    time.sleep(2)
    c.send_signal(signal.SIGSTOP, leader)
    pauses.append(round(c.seconds_to_write(leader % 5 + 1, most=5), 2))
    c.send_signal(signal.SIGCONT, leader)
    c.settle()
judge(min(pauses) > 0.6, f"writes stopped for {pauses} s")
