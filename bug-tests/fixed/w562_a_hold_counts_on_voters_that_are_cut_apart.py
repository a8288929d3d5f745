"""Two of three voters reach the leader, but not each other. `caulk fleet hold` calls the leader's machine safe to
stop, and stopping it stops the cluster.

What should happen: the hold is refused.
"""

import time

from plumbing import judge
from plumbing.fleet import FIVE_RACKS, Fleet, Links
from plumbing.power import need

links = Links()
f = Fleet(FIVE_RACKS, {"billing": {"voters": 3}}).found()
leader = f.leader()
links.cut(*(it for it in f.machines() if it != leader))
time.sleep(15)
need(f.takes_writes(), "a write before the hold")
if not f.hold(leader):
    judge(False, "the hold was refused")
f.stop(leader)
judge(not f.takes_writes(), f"{leader} was called safe to stop")
