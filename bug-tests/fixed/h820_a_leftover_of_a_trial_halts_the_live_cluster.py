"""A recovery is tried on copies of the disks, at other addresses. Later one machine of that trial boots alone.

Without the fix: it has no quorum, but its calls halt every member of the live cluster.
What should: they go on.
"""

import shutil

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=0").found()
c.write(1, "before")
c.shut_down(*c.all)
trial = c.new_addresses()
for n, copy in zip(c.all, trial, strict=True):
    shutil.copytree(c.dir(n), c.dir(copy))
c.start(*trial)
need(until(lambda: all(c.status(n).get("misplaced") for n in trial)), "copies that know their members")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*trial))[0]), "a recovery")
c.write(23, "trial")
c.settle()
c.shut_down(*trial)
c.start(*c.all)
c.write(1, "precious")
c.start(23)
need(until(lambda: c.state(23)), "a leftover that runs")
halts = until(lambda: "lost" in map(c.state, c.all), 5)
judge(halts or not c.resumes(1), f"beside the leftover, the states are {c.states()}")
