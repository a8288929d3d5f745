"""Three voters and two keepers are shut down just as a fourth member is being promoted. All boot on untouched disks.

What happened: a loss is reported.
What should: promise 5. Writes resume without a person.
"""

from plumbing import until
from plumbing.power import need
from plumbing.racks import Racks

c = Racks("abc", keepers="de").found()
leader = c.leader()
c.add_member(4)
c.own_flags[4].append("--rack=f")
c.start(4)
need(until(lambda: any(it["kind"] == "joining" for it in c.status(leader).get("members", []))), "a promotion")
c.shut_down(*c.all, *c.keepers)
c.start(*c.all, *c.keepers)
c.judge_whether_it_resumes(leader)
