"""n3's disk is replaced. Later its machine is, by one whose clock is ten minutes slow. That is admitted, and then restarts
with another run directory, as in a new container. The others are healthy.

Without the fix: they remember only its two earlier directories, so its move never ages, and it stays `recovering`.
What should: it rejoins.
"""

from plumbing import SCRATCH, judge, until
from plumbing.machine import wrong_clock
from plumbing.power import needing
from plumbing.racks import Racks

slow = wrong_clock(-600)
with needing("a cluster"):
    c = Racks("---").found()
c.cut_power(3)
c.start(3)
c.settle()
for clock in None, slow:
    c.cut_power(3)
    c.wipe(3)
    c.start(3, env=clock)
    c.settle()
c.shut_down(3)
c.start(3, flags=[f"--run-dir={SCRATCH}/other"], env=slow)
rejoins = until(lambda: c.put(1, "after") and c.is_ready(3), 45)
judge(not rejoins, f"the states are {c.states()}")
