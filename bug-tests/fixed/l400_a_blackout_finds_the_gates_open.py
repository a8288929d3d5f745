"""The leader of three voters is stopped cleanly, which opens the keepers' gates. The other two acknowledge a write at
once. They and both keepers then lose power, and drop it.

What happened: the cluster went on without the write, and reported nothing.
What should: promise 2. It reports a possible loss.
"""

from plumbing import judge, until
from plumbing.power import Moment
from plumbing.racks import Racks

c = Racks("abc", keepers="de").resuming().found()
c.shut_down(c.leader())
leader, rest = c.leader(), list(c.running)
moment = Moment(c, *rest)
c.write(leader, "precious")
c.cut_power(*rest)
moment.drop_later_writes()
c.start(*c.all, *c.keepers)
judge(not until(lambda: c.state(leader) == "lost", 25), f"without the write: {c.states()}")
