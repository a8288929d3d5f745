"""`caulk fleet recover` has no plan for a cluster that has lost most of its machines for good, even once their planned
replacements run.

What should happen: empty replacements count, and there is a plan.
"""

import time

from plumbing import caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}}).found()
survivor, *gone = f.machines()
need(f.put(survivor, "key"), "a write")
f.take_disks_away(*gone)
f.plan(retire=dict.fromkeys(gone, "dead"))
f.start_units()
time.sleep(8)
caulk("fleet", "apply")
said = caulk("fleet", "recover", "--without=" + ",".join(gone), "--out=plan.json")[1]
judge("name them all in --endpoints" in said, said)
