"""A recovery is tried on a copy of n3's disk and two empty ones, within reach of the live cluster. Then the live n3 stops.

With the first fix of W525: the trial's calls halt the live members.
What should: they go on, first since n3 is still with them, and then since they know that it got further than the copy.
"""

import shutil

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=200ms").found()
c.write(1, "before")
c.shut_down(3)
trial = c.new_addresses()
shutil.copytree(c.dir(3), c.dir(23))
c.start(3, *trial)
need(until(lambda: c.is_ready(3) and all(map(c.state, trial))), "both clusters")
c.write(3, "precious")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*trial))[0]), "a recovery")
c.write(23, "trial")
halts = lambda: "lost" in map(c.state, (1, 2))
has_halted = until(halts, 3)
c.kill(3)
judge(has_halted or not c.resumes(1) or until(halts, 4), f"beside the trial, the states are {c.states()}")
