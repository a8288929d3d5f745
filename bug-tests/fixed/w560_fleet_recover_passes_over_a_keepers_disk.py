"""A keeper has the last copy of some writes, and boots without its disk.

Without the fix: `caulk fleet recover` plans to give them up, although nobody named that machine with `--without`.
What should: it waits for that disk, as it does for a voter's.
"""

import signal
import time

from plumbing import caulk, judge, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"keepers": 1}}).found()
[keeper] = f.machines("keepers")
time.sleep(3)
leader = f.leader()
behind = [it for it in f.machines() if it != leader][:2]
ruined = [it for it in f.machines() if it not in behind]
f.stop(*behind, how=signal.SIGKILL)
time.sleep(8)  # the gate opens after 5 s
began = time.monotonic()
need(f.put(leader, "precious"), "a write")
f.take_disks_away(keeper, *ruined)
need(time.monotonic() - began < 1.8, "a power cut while the keeper has the write")
f.boot(keeper, *f.machines())
review = lambda *gone: caulk("fleet", "recover", "--without=" + ",".join(gone))[1]
need(until(lambda: "1 cluster can be recovered" in review(keeper, *ruined), 60), "a plan without the keeper")
said = review(*ruined)
judge("1 cluster can be recovered" in said or f"the disk of {keeper}" not in said, said)
