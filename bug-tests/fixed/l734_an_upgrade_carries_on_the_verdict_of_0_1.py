"""After a blackout, three upgraded members wait for a disk that has the only copy of a write. The two that still run
0.1 are then upgraded, and the cluster went on without the write.

What should happen: it keeps waiting.
"""

import signal

from plumbing import judge, until
from plumbing.half_upgraded import after_a_blackout
from plumbing.power import need

c = after_a_blackout()
need(until(lambda: c.status(1).get("proven") and c.status(2).get("proven")), "the verdict of 0.1")
for n in 1, 2:
    c.kill(n, how=signal.SIGTERM)
    c.start(n)
read = c.resumes(3) and c.get(3, "precious")
judge(read == [], f"without n5's disk, an acknowledged key reads as {read}: {c.states()}")
