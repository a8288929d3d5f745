"""Three of five members still run release 0.1. In a blackout four disks drop a write. n5 has it, but starts before its
disk is mounted.

What happened: the three went on without the write, as 0.1 does.
What should: promise 1. They wait for that disk, and go on once it is mounted.
"""

import shutil

from plumbing import judge
from plumbing.half_upgraded import after_a_blackout
from plumbing.machine import SCRATCH

c = after_a_blackout(upgraded=(4, 5))
went_on = c.resumes(1)
c.kill(5)
shutil.rmtree(c.dir(5))
(SCRATCH / "unmounted").rename(c.dir(5))
c.start(5)
read = c.resumes(1) and c.get(1, "precious")
judge(went_on or not read, f"went on without n5's disk: {went_on}. With it, the key reads as {read}: {c.states()}")
