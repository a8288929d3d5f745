"""One of three voters is away for a second, in which nothing is acknowledged. The other two lose power, and drop that
second, all but the leader's metadata. A loss is reported, although the third kept its power.

What should happen: writes resume.
"""

from plumbing import judge, overwrite
from plumbing.power import Moment, need
from plumbing.racks import Racks

c = Racks("---").found()
c.write_for(1, 3)
leader = c.leader()
follower, spared = (n for n in c.all if n != leader)
c.kill(spared)
moment = Moment(c, leader, follower)
need(not any(c.put(leader, "key", timeout=0.1) for _ in range(13)), "no acknowledgement")
c.cut_power(leader, follower)
metadata = {path: path.read_bytes() for path in c.dir(leader).glob("meta-*")}
moment.drop_later_writes()
for path, data in metadata.items():
    overwrite(path, 0, data)
c.start(*c.all)
judge(not c.resumes(spared), f"the members are {c.states()}")
