"""All five acknowledge a write, lose power, and drop it.

What happened: the cluster went on without it, and reported nothing.
What should: promise 2. The loss is reported, or else no disk can forget an acknowledged write.
"""

import time

from plumbing import judge
from plumbing.power import Moment
from plumbing.racks import Racks

c = Racks("aabbc").found()
time.sleep(3)
moment = Moment(c, *c.all)
c.write(1, "precious")
c.cut_power(*c.all)
moment.drop_later_writes()
c.start(*c.all)
read = c.resumes(1) and c.get(1, "precious")
judge(read != ["v"] and c.state(1) != "lost", f"an acknowledged key reads as {read}: {c.states()}")
