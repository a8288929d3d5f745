"""Two of a cluster's three machines are gone for good, and the operator runs `fleet recover --without`.

It must make a plan, or say to retire the machines first. No command of a fleet takes `--endpoints`.
"""

import time

from plumbing import caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}}).found()
dead = list(f.machines())[:2]
f.take_disks_away(*dead)
time.sleep(15)
said = caulk("fleet", "recover", f"--without={','.join(dead)}", "--out=plan.json")[1]
judge("--endpoints" in said and "retire" not in said, said)
