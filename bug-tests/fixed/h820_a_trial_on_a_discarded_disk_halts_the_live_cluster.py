"""n3 is given an empty disk. Later a recovery is tried on the discarded one, within reach of the live cluster.

If the cluster heeded any disk that it once had: the trial's calls would halt it.
What should: it goes on, since it had done with that disk before the recovery.
"""

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=200ms").found()
c.cut_power(3)
trial = c.new_addresses()
c.dir(3).rename(c.dir(23))
c.start(3, *trial)
need(until(lambda: c.is_ready(3) and all(map(c.state, trial))), "both clusters")
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*trial))[0]), "a recovery")
c.write(23, "trial")
halts = until(lambda: "lost" in map(c.state, c.all), 4)
judge(halts or not c.resumes(1), f"beside the trial, the states are {c.states()}")
