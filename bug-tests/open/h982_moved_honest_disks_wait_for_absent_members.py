"""Under --fsync-window 0, five voters stop cleanly. Three return, two with another run directory, as in new containers.

What happens: they wait for the absent ones.
What should: three intact disks resume, as in 0.2.
"""

from plumbing import SCRATCH, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("-----", flags="--fsync-window=0").found()
c.write(1, "before")
c.shut_down(*c.all)
c.start(1)
for n in (2, 3):
    c.start(n, flags=[f"--run-dir={SCRATCH}/other{n}"])
need(until(lambda: all(map(c.state, (1, 2, 3)))), "three members that run")
judge(not until(lambda: c.put(1, "after", timeout=2), 10), f"the states are {c.states()}")
