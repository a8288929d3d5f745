"""Two of a cluster's three machines are gone for good, and the operator runs `fleet recover --without`.

What happens: it finds no plan, and asks for `--endpoints` and blank nodes, which no command of a fleet takes.
What should: it makes a plan, or says to retire the machines first.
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
