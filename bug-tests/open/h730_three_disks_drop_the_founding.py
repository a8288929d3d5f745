"""A rack loses power just after `caulk init`, and its three disks drop the founding. The cluster needs a person.

What should happen: writes resume.
"""

import time

from plumbing import CAULK, endpoints, judge, launch, until
from plumbing.power import WINDOW, need
from plumbing.racks import Racks

c = Racks("aabbc")
c.start(*c.all)
need(until(lambda: all(map(c.state, c.all))), "five blank nodes")
launch(CAULK, "init", endpoints(*c.all))
need(until(lambda: any(list(c.dir(n).glob("meta-*")) for n in c.all)), "a founding")
began = time.monotonic() - 0.2
need(until(lambda: c.put(4, "key", timeout=0.3)), "a write")
c.cut_power(1, 2, 3)
need(time.monotonic() - began < WINDOW, "a power cut within the window")
c.wipe(1, 2, 3)
c.start(1, 2, 3)
judge(not c.resumes(4), f"the members are {c.states()}")
