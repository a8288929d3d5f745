"""The rack of two of three voters loses power, and its disks drop their last second. The third has every write, and is
rebooted in good order meanwhile. A possible loss was reported.

What should happen: writes resume, since a disk that was stopped cleanly has dropped nothing.
"""

from plumbing import judge
from plumbing.power import Moment
from plumbing.racks import Racks

c = Racks("aab").found()
c.write_for(3, 3)
moment = Moment(c, 1, 2)
c.write_for(3, 0.8)
c.cut_power(1, 2)
moment.drop_later_writes()
c.shut_down(3)
c.start(*c.all)
judge(not c.resumes(3), f"the members are {c.states()}")
