"""`fleet apply` is killed during a drain, after the promotion. Another voter's machine then dies, and is retired as dead.

Without the fix: every `apply` exits 3, "the members are not those of this lock. Is it the newest?". It is the newest.
What should: it replaces the dead voter, and ends the move that is half done.
"""

import time

from plumbing import caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}}).found()
drained, dead, stays = sorted(f.machines())
f.plan(retire={drained: "drain"})
f.start_units()
(new,) = set(f.machines()) - {drained, dead, stays}
f.move_half_way(stays, new)
time.sleep(6)
f.take_disks_away(dead)
f.plan(retire={drained: "drain", dead: "dead"})
f.start_units()
need(f.takes_writes(), "a leader")
is_done, said = caulk("fleet", "apply", "--wait=40s")
need(is_done or "Is it the newest?" in said, f"an end of apply: {said}")
judge(not is_done, said)
