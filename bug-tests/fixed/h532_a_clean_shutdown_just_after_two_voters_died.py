"""A rack of two loses power, and three voters go on with the keepers. One is shut down 4 s later, and the rest 3 s
after that. All seven boot on untouched disks.

What happened: a loss is reported.
What should: promise 5. Writes resume without a person.
"""

import time

from plumbing.racks import Racks

c = Racks("aabbc", keepers="cd").found()
leader = c.leader()
dead = (3, 4) if leader in (1, 2) else (1, 2)
first, second = (n for n in c.all if n not in (*dead, leader))
c.cut_power(*dead)
c.write_for(leader, 3.9)
c.shut_down(first)
time.sleep(3)
c.shut_down(second, leader)
c.shut_down(*c.keepers)
c.start(*c.all, *c.keepers)
c.judge_whether_it_resumes(leader)
