"""n1 and n2 are frozen. n3's disk and two empty ones are recovered at new addresses. Against the runbook, n1 and n2
then run again.

What happens: both sides take writes under one cluster id, on a network that joins them.
What should: one side halts.
"""

import signal
import time

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need
from plumbing.racks import Racks

c = Racks("---").found()
c.write(1, "before")
time.sleep(3)
c.send_signal(signal.SIGSTOP, 1, 2)
c.cut_power(3)
moved = c.new_addresses(3)
c.start(*moved)
time.sleep(8)
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*moved))[0]), "a recovery")
c.write(23, "new side")
c.send_signal(signal.SIGCONT, 1, 2)
time.sleep(15)
revisions = [c.put(1, "old side"), c.put(23, "new side")]
judge(all(revisions), f"15 s after the thaw, writes to the two sides get the revisions {revisions}")
