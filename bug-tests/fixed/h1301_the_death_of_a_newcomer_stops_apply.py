"""`fleet apply` is killed during a drain, after the promotion. The newcomer's machine then dies, and is retired as dead.

Without the fix: every `apply` exits 3, "the members are not those of this lock. Is it the newest?". It is the newest.
What should: it removes the dead newcomer, and moves the member elsewhere.
"""

import time

from plumbing import caulk, judge
from plumbing.fleet import Fleet
from plumbing.power import need

f = Fleet({f"r{r}": f"127.0.{r}.[1-3]" for r in (1, 2, 3)}, {"billing": {"voters": 3, "keepers": 0}}).found()
drained, other, stays = sorted(f.machines())
f.plan(retire={drained: "drain"})
f.start_units()
(new,) = set(f.machines()) - {drained, other, stays}
f.move_half_way(stays, new)
time.sleep(6)
f.take_disks_away(new)
f.plan(retire={drained: "drain", new: "dead"})
f.start_units()
need(f.takes_writes(), "a leader")
is_done, said = caulk("fleet", "apply", "--wait=40s")
need(is_done or "Is it the newest?" in said or "half done" in said, f"an end of apply: {said}")
judge(not is_done, said)
