"""Two machines are drained, emptied, and put back in service. Later two of three voters die for good, and the plan puts their
replacements on those machines, at the ports that the cluster had there.

Without the fix: `fleet recover` says "2 members must answer, not 1 ... start blank nodes in place of those that are gone", which run.
What should: it counts them.
"""

import time

from plumbing import caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.settings["fsync-window"] = "300ms"
f.found()
drained = sorted(f.machines())[:2]
f.plan(retire=dict.fromkeys(drained, "drain"))
f.start_units()
need(caulk("fleet", "apply", "--wait=30s")[0], "two moves")
f.take_disks_away(*drained)
f.plan()
f.boot(*drained)
time.sleep(2)
dead = sorted(f.machines())[:2]
f.take_disks_away(*dead)
f.plan(retire=dict.fromkeys(dead, "dead"))
f.start_units()
refusal = f.recover()
judge(bool(refusal), refusal or "it is recovered")
