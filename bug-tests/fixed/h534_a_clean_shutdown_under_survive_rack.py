"""Three voters and two keepers run with --survive-power-loss-of rack. n3 loses power. Much later the rest are shut
down, and all five boot on untouched disks.

What happened: a loss is reported.
What should: promise 5. Writes resume without a person.
"""

import time

from plumbing.racks import Racks

c = Racks("abc", keepers="de", flags="--survive-power-loss-of=rack").found()
c.cut_power(3)
c.write_for(1, 10)
time.sleep(3)
c.shut_down(1, 2)
c.shut_down(*c.keepers)
c.start(*c.all, *c.keepers)
c.judge_whether_it_resumes(1)
