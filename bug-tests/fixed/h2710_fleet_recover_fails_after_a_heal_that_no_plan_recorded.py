"""A healer replaces one of three voters. Before anybody plans, the other two die for good. The former spare has every write.

Once the dead are retired and the lock is handed out, `fleet recover` must recover the cluster.
"""

import time

from plumbing import judge
from plumbing.healing import Healing, three_racks

# Without the others, one dead machine would look like a dark rack.
others = {f"other-{n}": {"voters": 3, "keepers": 0} for n in (1, 2)}
f = Healing(three_racks(5), {"billing": {"voters": 3, "keepers": 0}, **others}).found()
voters = list(f.machines())
healed = f.heal_a_voter()
time.sleep(3)
f.take_disks_away(*(it for it in voters if it != healed))
f.plan(retire=dict.fromkeys(voters, "dead"))
f.start_units()
refusal = f.recover()
judge(bool(refusal), refusal or "it is recovered")
