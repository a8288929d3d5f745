"""A cluster that was just restored has a blackout, and boots with clocks ten years behind. Its leader dies while the
jump of the revision ages. A client sees that jump, a second blackout drops it, and the clocks are then right.

Without the fix: the next revision is about two billion lower.
What should: the revision never falls.
"""

import time

from plumbing import judge, until
from plumbing.machine import wrong_clock
from plumbing.power import Moment, need, needing
from plumbing.racks import Racks


def last_index(n):
    return c.status(n).get("last_index", 0)


c = Racks("-----", flags="--segment-bytes=256KiB").resuming()
c.start(*c.all)
with needing("a backup"):
    backup = c.init().back_up()
c.cut_power(*c.all)
c.wipe(*c.all)
need(all(c.restore(n, backup) for n in c.all), "a restore")
c.start(*c.all)
c.write(1, "a")
c.settle()
end = max(map(last_index, c.all))
c.cut_power(*c.all)
moments = [Moment(c, *c.all)]
c.start(*c.all, env=wrong_clock(-10 * 365 * 86400))
give_up_at = time.monotonic() + 30
while min(map(last_index, c.all)) <= end:
    need(time.monotonic() < give_up_at, "a new leader's first entry")
    moments = [*moments[-2:], Moment(c, *c.all)]
    time.sleep(0.05)
time.sleep(0.2)
c.kill(c.leader())
seen = c.write(min(c.running), "b")
c.kill(*c.running)
c.forget_memos(*c.all)
if moments[0].age() > 2:
    judge(False, f"revision {seen} was shown only after {moments[0].age():.1f} s")
moments[0].drop_later_writes()
c.start(*c.all)
later = need(until(lambda: c.put(1, "c")), "a write after the second blackout")
judge(later <= seen, f"a client saw revision {seen}, and then {later}")
