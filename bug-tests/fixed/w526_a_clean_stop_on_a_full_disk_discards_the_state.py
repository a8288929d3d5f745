"""An old entry is ruined on all three disks, so only memory has its effect. The disks are full. The members get
SIGTERM, and room is made 5 s later.

Without the fix: they exit at once, and `caulk recover` must give up every later write.
What should: they wait for room, and save the state.
"""

import os
import signal
import time

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need
from plumbing.racks import Racks, fill_small_disk

c = Racks("---", flags="--scrub-interval=3s")
c.use_small_disk(*c.all, megabytes=500)
c.found()
c.write(1, "old", "an old value")
for i in range(200):
    c.write(1, f"later/{i}", os.urandom(50_000).hex())
time.sleep(3)
c.send_signal(signal.SIGSTOP, *c.all)
filler = fill_small_disk()
for n in c.all:
    c.ruin(n, b"an old value")
c.send_signal(signal.SIGCONT, *c.all)
need(until(lambda: set(c.states().values()) == {"lost"}, 45), "a report of the ruined entry")
c.send_signal(signal.SIGTERM, *c.all)
time.sleep(5)
filler.unlink()
until(lambda: all(it.poll() is not None for it in c.running.values()))
c.kill(*c.all)
c.start(*c.all)
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0]), "a recovery")
c.write(1, "after")
is_gone = c.get(1, "later/199") == []
judge(is_gone, f"after a clean stop and a recovery, the last write is {'gone' if is_gone else 'kept'}")
