"""n3 boots twice without its mount, by a clock that is a day fast. Then it starts on its own disk, by a right clock, and with
another run directory, as in a new container. The others are healthy.

Without the fix: they remember only the two empty directories, so its move never ages, and it stays `recovering`.
What should: it rejoins.
"""

from plumbing import SCRATCH, judge, until
from plumbing.machine import wrong_clock
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---").found()
c.cut_power(3)
c.start(3)
c.settle()
c.cut_power(3)
unmounted = c.dir(3).rename(SCRATCH / "unmounted")
for _ in range(2):
    c.start(3, env=wrong_clock(86400))
    need(until(lambda: c.is_ready(3)), "an empty directory that is admitted")
    c.cut_power(3)
    c.wipe(3)
unmounted.rename(c.dir(3))
c.start(3, flags=[f"--run-dir={SCRATCH}/other"])
rejoins = until(lambda: c.put(1, "after") and c.is_ready(3), 45)
judge(not rejoins, f"the states are {c.states()}")
