"""n1 and n2 are frozen. n3's disk and two empty ones are recovered at new addresses, and that disk is later replaced too.
Against the runbook, n1 and n2 then run again.

Without the fix: both sides take writes under one cluster id, on a network that joins them.
What should: the old side halts, and stays so after a restart.
"""

import signal

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=200ms").found()
c.write(1, "before")
need(until(lambda: c.holds(3, b"before")), "a copy on n3")
c.send_signal(signal.SIGSTOP, 1, 2)
c.cut_power(3)
moved = c.new_addresses(3)
c.start(*moved)
need(until(lambda: all(map(c.state, moved))), "three new machines")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*moved))[0]), "a recovery")
c.write(23, "new side")
need(until(lambda: all(map(c.is_ready, moved))), "three new voters")
c.cut_power(23)
c.wipe(3)
c.send_signal(signal.SIGCONT, 1, 2)
have_halted = lambda: c.state(1) == c.state(2) == "lost"
if not until(have_halted):
    judge(True, f"writes to the two sides get the revisions {c.put(1, 'old side')} and {c.put(21, 'new side')}")
c.write(21, "the new side goes on")
c.kill(21, 22, 1, 2)
c.start(1, 2)
judge(not until(have_halted), f"after a restart, the old side is {c.states()}")
