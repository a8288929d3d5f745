"""During a drain, just after the promotion, the newcomer and another voter die for good.

Without the fix: `fleet recover` counts none of their replacements: "3 members must answer, not 2".
What should: it recovers the cluster.
"""

import time

from plumbing import judge
from plumbing.fleet import Fleet

f = Fleet({f"r{r}": f"127.0.{r}.[1-3]" for r in (1, 2, 3)}, {"billing": {"voters": 3, "keepers": 0}}).found()
drained, dead, stays = sorted(f.machines())
f.plan(retire={drained: "drain"})
f.start_units()
(new,) = set(f.machines()) - {drained, dead, stays}
f.move_half_way(stays, new)
time.sleep(6)
f.take_disks_away(dead, new)
f.plan(retire={drained: "drain", dead: "dead", new: "dead"})
f.start_units()
refusal = f.recover()
judge(bool(refusal), refusal or "it is recovered")
