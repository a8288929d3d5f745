"""Under load, a rack of two loses power, and the other voters and both keepers do so 1 s later. No disk drops anything.

What happened: a loss is reported.
What should: promise 5. Writes resume without a person.
"""

import time

from plumbing.power import need
from plumbing.racks import Racks

c = Racks("aabbc", keepers="cd").resuming().found()
leader = c.leader()
began = time.monotonic()
c.cut_power(*((3, 4) if leader in (1, 2) else (1, 2)))
c.write_for(leader, 1)
c.cut_power(*c.running)
need(time.monotonic() - began < 3, "a blackout within 3 s")
c.start(*c.all, *c.keepers)
c.judge_whether_it_resumes(leader)
