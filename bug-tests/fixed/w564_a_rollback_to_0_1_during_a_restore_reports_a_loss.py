"""A member is rolled back to 0.1 before it has unpacked a restored backup. The whole cluster then reports a certain
loss, although nothing is lost.

What should happen: the member joins, or refuses to start.
"""

import os
import signal
import time

from plumbing import Cluster, judge, launch, mount, until
from plumbing.operating import old_cluster, release_0_1, snapshot
from plumbing.power import need

source = old_cluster(1)
for i in range(30):
    need(source.put(1, f"key/{i}", os.urandom(100_000)), "a write")
backup = snapshot(1)
source.cut_power(1)
source.wipe(1)

c = Cluster(3)
mount(c.dir(3), megabytes=4)
need(all(c.restore(n, backup) for n in c.all), "a restore")
c.start(*c.all)
need(until(lambda: [n for n in c.all if (c.dir(n) / "restore-backup").exists()] == [3]), "no room on n3 alone")
time.sleep(3)
c.kill(3, how=signal.SIGTERM)
need(launch("mount", "-o", "remount,size=400m", c.dir(3)).wait() == 0, "a larger disk")
c.start(3, program=(release_0_1(), "serve"))
until(lambda: c.state(1) == "lost", 20)
judge(c.state(1) == "lost", f"{c.states()}")
