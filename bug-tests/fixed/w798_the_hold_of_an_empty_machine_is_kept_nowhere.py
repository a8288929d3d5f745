"""A machine that has no cluster is held, and a drain then moves a voter onto it.

What happened: the machine of a second voter could be held too, and stopping both stopped the cluster.
What should: the move, or one of the holds, is refused.
"""

import json

from plumbing import caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.settings["fsync-window"] = "0"
f.found()
drained, second, third = f.machines()
first = need(json.loads(f.plan("--json", {drained: "drain"}))["moves"], "a move")[0]["to"]
if not f.hold(first):
    judge(False, "the first hold was refused")
f.plan(retire={drained: "drain"})
f.start_units()
if not (caulk("fleet", "apply", "--wait=20s")[0] and f.hold(second)):
    judge(False, "the move or the second hold was refused")
f.stop(drained, first, second)
judge(not f.put(third, "key"), f"{first} and {second} were both called safe to stop")
