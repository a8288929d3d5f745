"""Three voters lose one keeper's machine, with none to spare. The plan keeps the other, which can never count. So
`fleet release` of its machine fails for ever.

What should happen: the plan removes both.
"""

import signal

from plumbing import caulk, judge
from plumbing.fleet import FIVE_RACKS, Fleet
from plumbing.power import need

f = Fleet(FIVE_RACKS, {"billing": {"voters": 3}}).found()
dead, other = f.machines("keepers")
f.stop(dead, how=signal.SIGKILL)
f.plan(retire={dead: "dead"})
need(caulk("fleet", "apply", "--wait=30s")[0], "the keeper's removal")
is_released, said = caulk("fleet", "release", other)
judge(not is_released, said)
