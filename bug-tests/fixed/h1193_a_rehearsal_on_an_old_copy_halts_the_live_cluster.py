"""Under --fsync-window 0, a recovery is rehearsed on an old copy of n3's disk, under another token, and is left running. The
live cluster writes on. Then n3 is given an empty disk.

The rehearsal's calls must not halt the live members.
"""

import shutil

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=0").found()
c.write(1, "before")
c.shut_down(3)
trial = c.new_addresses()
shutil.copytree(c.dir(3), c.dir(23))
c.start(3)
c.settle()
c.write(3, "after the copy")
c.write_for(1, 10)
c.start(*trial, flags=["--initial-cluster-token=trial"])
need(until(lambda: all(map(c.state, trial))), "both clusters")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*trial))[0]), "a recovery")
c.write(23, "trial")
c.write_for(1, 8)
c.write(1, "beside the trial")
c.cut_power(3)
c.wipe(3)
c.start(3)
halts = until(lambda: "lost" in map(c.state, (1, 2)))
judge(halts, f"beside the trial, the states are {c.states()}")
