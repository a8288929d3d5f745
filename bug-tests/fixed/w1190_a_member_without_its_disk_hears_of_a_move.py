"""Of five voters, n2 and n3 are cut off. An image of n3's disk starts on a second machine, beside n4, n5 and n1, which has
booted without its mount. Then n1 boots with its mount, on the side of n2 and the first n3.

What happened: n1 counted as having heard of the move, which its disk had not. Both sides took writes.
What should: at most one side serves.
"""

import signal
import time

from plumbing import SCRATCH, judge, until
from plumbing.power import WINDOW, need, needing
from plumbing.racks import Racks
from plumbing.splits import NOBODY, copy_the_image, put_n3_on_an_image, routed

TWIN = 6


def strand(*nodes):
    """They run without a majority until all that they have saved has aged. A kill keeps their memos."""
    time.sleep(3 * WINDOW)
    need(until(lambda: all(c.status(n).get("takes_writes") is False for n in nodes)), "a pair that is cut off")
    c.kill(*nodes)


c = Racks("-----")
put_n3_on_an_image(c)
with needing("a cluster"):
    c.found()
c.write(1, "before")
c.settle()
c.send_signal(signal.SIGSTOP, 2, 3)
c.cut_power(1)
strand(4, 5)
c.send_signal(signal.SIGCONT, 2, 3)
strand(2, 3)
copy_the_image(c, TWIN)

unmounted = c.dir(1).rename(SCRATCH / "unmounted")
c.start(1, 4, 5, program=routed({2: NOBODY, 3: TWIN}))
c.start(TWIN, program=routed({2: NOBODY}))
need(until(lambda: all(map(c.state, c.running))), "four machines that run")
need(until(lambda: c.state(TWIN) == "serving") or c.state(TWIN) == "waiting", "a second machine that has decided")
c.cut_power(1)
c.kill(4, 5, TWIN)
c.wipe(1)
unmounted.rename(c.dir(1))

c.start(4, 5, program=routed({1: NOBODY, 2: NOBODY, 3: TWIN}))
c.start(TWIN, program=routed({1: NOBODY, 2: NOBODY}))
c.start(1, 2, 3, program=routed({4: NOBODY, 5: NOBODY}))
revision = c.write(2, "one side")
rival = until(lambda: c.put(4, "other side", timeout=5))
judge(bool(rival), f"the sides' writes get revisions {revision} and {rival}, and the states are {c.states()}")
