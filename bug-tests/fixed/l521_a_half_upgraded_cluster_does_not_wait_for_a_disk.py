"""Two of five members still run release 0.1. In a blackout four disks drop a write. n5 has it, but starts before its
disk is mounted.

What happened: the cluster goes on without the write.
What should: promise 1. It waits for that disk, as it does once all five are upgraded.
"""

import signal
import subprocess
import time

from plumbing import SCRATCH, endpoints, judge, until
from plumbing.machine import PROGRAMS
from plumbing.power import Moment, need
from plumbing.racks import Racks

old = PROGRAMS / "caulk-0.1"
need(old.exists(), "release 0.1")
c = Racks("aabbc")
c.start(*c.all, program=(old, "serve"))
assert until(lambda: all(c.states().values())), "the nodes did not start"
need(subprocess.call([old, "init", endpoints(*c.all)]) == 0, "a cluster of 0.1")
c.settle()
for n in (3, 4, 5):
    c.kill(n, how=signal.SIGTERM)
    c.start(n)
    c.settle()
c.write(1, "before")
time.sleep(6)
moment = Moment(c, 1, 2, 3, 4)
c.write(5, "precious")
need(until(lambda: c.holds(5, b"precious"), 1), "a copy on n5")
c.cut_power(*c.all)
moment.drop_later_writes()
c.dir(5).rename(SCRATCH / "unmounted")
c.start(1, 2, program=(old, "serve"))
c.start(3, 4, 5)
read = c.resumes(3) and c.get(3, "precious")
judge(read == [], f"without n5's disk, an acknowledged key reads as {read}: {c.states()}")
