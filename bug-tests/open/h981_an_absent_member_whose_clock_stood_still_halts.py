"""A member loses power with an entry that `caulk recover` then gives up. It returns with a clock that goes on from
where it stopped, as a suspended machine's does.

What happens: it halts, as if the old history had gone on.
What should: it sets the entry aside, and follows the others.
"""

import time

from plumbing import caulk, endpoints, judge, until
from plumbing.machine import wrong_clock
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---", flags="--fsync-window=200ms").found()
absent = c.leader()
behind, wiped = (n for n in c.all if n != absent)
c.kill(behind)
c.write(absent, "given up")
c.cut_power(absent, wiped)
stopped_at = time.time()
c.wipe(wiped)
c.start(behind, wiped)
need(until(lambda: caulk("recover", "--accept-loss", endpoints(behind, wiped))[0]), "a recovery")
c.write(behind, "new")
time.sleep(5)
c.start(absent, env=wrong_clock(stopped_at + 1 - time.time()))
need(until(lambda: c.is_ready(absent) or c.state(absent) == "lost"), "a member that has heard of the recovery")
judge(not until(lambda: c.is_ready(absent), 3), f"n{absent} has returned, and the states are {c.states()}")
