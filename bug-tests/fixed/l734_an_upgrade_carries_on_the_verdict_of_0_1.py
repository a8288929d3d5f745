"""After a blackout, n5 starts without the disk that has the only copy of a write. Two members of 0.1 do not wait for it.
Before a leader is elected, all are upgraded.

Without the fix: those two count as witnesses, and the cluster goes on without the write.
What should: it waits for that disk, and goes on once it is mounted.
"""

import signal
import subprocess

from plumbing import SCRATCH, judge, until
from plumbing.half_upgraded import in_a_blackout
from plumbing.operating import release
from plumbing.power import need

c = in_a_blackout(upgraded=())
# This release would hold 0.1 back (L969). On read-only disks, members of 0.2 answer a survey, but elect nobody.
for n in 3, 4:
    subprocess.run(["mount", "--bind", "-o", "ro", c.dir(n), c.dir(n)], check=True)
c.start(1, 2, program=(release("0.1"), "serve"))
c.start(3, 4, 5, program=(release("0.2"), "serve"))
need(until(lambda: c.status(1).get("proven") and c.status(2).get("proven")), "the verdict of 0.1")
c.kill(3, 4, 5)
c.kill(1, 2, how=signal.SIGTERM)
subprocess.run(["umount", c.dir(3), c.dir(4)], check=True)
c.start(*c.all)
if c.resumes(3):
    judge(True, f"without n5's disk, an acknowledged key reads as {c.get(3, 'precious')}: {c.states()}")
c.kill(5)
c.wipe(5)
(SCRATCH / "unmounted").rename(c.dir(5))
c.start(5)
read = until(lambda: c.get(3, "precious"))
judge(not read, f"it waited for n5's disk. With that, the key reads as {read}: {c.states()}")
