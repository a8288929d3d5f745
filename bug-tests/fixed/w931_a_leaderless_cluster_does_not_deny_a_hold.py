"""A machine with a voter of audit is held. A drain is to move a voter of billing there, while audit has no leader.

What happened: `apply` took the machine for free, and moved the voter.
"""

import json
import signal

from plumbing import caulk, judge
from plumbing.fleet import Fleet
from plumbing.power import need

clusters = {"audit": {"keepers": 0}, "billing": {"voters": 3, "settings": {"fsync-window": "0s"}}}
f = Fleet({f"r{r}": f"127.0.{r}.1" for r in range(1, 9)}, clusters).found()
drain = {next(iter(f.machines())): "drain"}
target = next(it["to"] for it in json.loads(f.plan("--json", retire=drain))["moves"] if it["cluster"] == "billing")
need(target in f.machines(cluster="audit") and f.hold(target), "a hold that audit keeps")
f.plan(retire=drain)
f.start_units()
for unit, process in f.units.items():
    if unit[1] == "audit":
        process.send_signal(signal.SIGSTOP)
_, said = caulk("fleet", "apply", "--only=cluster=billing", "--timeout=1s", "--wait=3s")
need("moved 1 member" in said or "does not say whether" in said, "a move, or its refusal")
judge("moved 1 member" in said, said)
