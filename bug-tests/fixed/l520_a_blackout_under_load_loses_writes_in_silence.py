"""All five lose power under load, and each disk drops a different part of its last two seconds.

What happened: the cluster went on without the last writes, although the best disk records a commit that the other
four do not reach.
What should: promise 2. It reports a possible loss.
"""

import json
import subprocess

from plumbing import endpoints, judge, until
from plumbing.machine import PROGRAMS
from plumbing.power import Moment
from plumbing.racks import Racks

c = Racks("-----").resuming().found()
c.write_for(1, 3)
moments = []
for n in c.all:
    moments.append(Moment(c, n))
    c.write_for(1, 0.2)
c.write(1, "precious")
c.cut_power(*c.all)
for moment in moments:
    moment.drop_later_writes()
c.start(*c.all)
until(lambda: c.state(1) == "serving" or set(c.states().values()) == {"lost"}, 30)
if c.state(1) == "lost":
    dry_run = [str(PROGRAMS / "caulk"), "recover", "--json", endpoints(*c.all)]
    plan = json.loads(subprocess.run(dry_run, capture_output=True, check=False).stdout)["plan"]
    judge(not plan["may_give_up_writes"], f"it is reported, and may_give_up_writes is {plan['may_give_up_writes']}")
read = c.resumes(1) and c.get(1, "precious")
judge(read == [], f"an acknowledged key reads as {read}: {c.states()}")
