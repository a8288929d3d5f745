"""Only n4 is upgraded. It has crashed, and misses a write. The other four lose power, and three disks drop the write.
n5 has it, but starts before its disk is mounted.

What happened: the four went on without the write, as 0.1 does. n4 kept its power, so it held nobody back.
What should: promise 1. They wait for that disk, which n4 names, and go on once it is mounted.
"""

import shutil

from plumbing import judge, until
from plumbing.half_upgraded import after_a_blackout
from plumbing.machine import SCRATCH

c = after_a_blackout(upgraded=(4,), spared=(4,))
went_on = c.resumes(1)
is_named = not went_on and until(lambda: "disks on record for n5" in c.status(4).get("detail", ""))
c.kill(5)
shutil.rmtree(c.dir(5))
(SCRATCH / "unmounted").rename(c.dir(5))
c.start(5)
read = c.resumes(1) and c.get(1, "precious")
judge(
    not is_named or not read,
    f"went on without n5's disk: {went_on}. n4 named it: {is_named}. With it, the key reads as {read}: {c.states()}",
)
