"""A cluster that was just restored has a blackout, and boots with clocks ten years behind. A client sees the revision
jump. A second blackout drops that jump, and the clocks are then right.

Without the fix: the next revision is about two billion lower.
What should: the revision never falls.
"""

import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

from plumbing import judge
from plumbing.power import Moment, need
from plumbing.racks import Racks

library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime")[0]
unset = {"LD_PRELOAD": library, "FAKETIME": "-10y", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
c = Racks("---", flags="--segment-bytes=256KiB").resuming().found()
backup = c.back_up()
c.cut_power(*c.all)
c.wipe(*c.all)
assert all(c.restore(n, backup) for n in c.all)
c.start(*c.all)
c.write(1, "a")
c.settle()
c.cut_power(*c.all)
c.start(*c.all, env=os.environ | unset)
moments = [Moment(c, *c.all)]
write = ThreadPoolExecutor().submit(c.write, 1, "b")
while not write.done():
    moments = [*moments[-9:], Moment(c, *c.all)]
    time.sleep(0.1)
need(all(c.states().values()), "three members that run")
c.cut_power(*c.all)
moments[0].drop_later_writes()
c.start(*c.all)
seen, later = write.result(), c.write(1, "c")
judge(later <= seen, f"a client saw revision {seen}, and then {later}")
