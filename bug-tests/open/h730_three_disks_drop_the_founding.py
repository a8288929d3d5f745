"""A rack loses power just after `caulk init`, and its three disks drop the founding. The cluster needs a person.

What should happen: writes resume.
"""

import time

from plumbing import caulk, endpoints, judge, until
from plumbing.power import WINDOW, need
from plumbing.racks import Racks

c = Racks("-----")
c.start(*c.all)
need(until(lambda: all(map(c.state, c.all))), "five blank nodes")
began = time.monotonic()
need(caulk("init", endpoints(*c.all))[0], "a founding")
c.cut_power(1, 2, 3)
need(time.monotonic() - began < WINDOW, "a power cut within the window")
c.wipe(1, 2, 3)
c.start(1, 2, 3)
judge(not c.resumes(4), f"the members are {c.states()}")
