"""n1 and n2 stop. n3's disk and two empty ones are recovered at new addresses, and later get another --fsync-window.
Against the runbook, n1 and n2 then run again.

Without the fix: they refuse the new cluster's calls for that setting, and both sides take writes.
What should: the old side halts.
"""

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=200ms").resuming().found()
c.write(1, "before")
need(until(lambda: c.holds(3, b"before")), "a copy on n3")
c.kill(1, 2)
c.cut_power(3)
moved = c.new_addresses(3)
c.start(*moved)
need(until(lambda: all(map(c.state, moved))), "three new machines")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*moved))[0]), "a recovery")
c.settle()
c.shut_down(*moved)
c.start(*moved, flags=["--fsync-window=300ms"])
c.write(21, "new side")
c.start(1, 2)
judge(not until(lambda: c.state(1) == c.state(2) == "lost"), f"the states are {c.states()}")
