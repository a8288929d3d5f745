"""Two of five members still run release 0.1. In a blackout four disks drop a write. n5 has it, but starts before its
disk is mounted.

What happened: the cluster goes on without the write.
What should: promise 1. It waits for that disk, as it does once all five are upgraded.
"""

from plumbing import judge
from plumbing.half_upgraded import after_a_blackout

c = after_a_blackout()
read = c.resumes(3) and c.get(3, "precious")
judge(read == [], f"without n5's disk, an acknowledged key reads as {read}: {c.states()}")
