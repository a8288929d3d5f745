"""Three of five members still run release 0.1. In a blackout four disks drop a write. n5 has it, but starts before its
disk is mounted.

What happens: the three go on without the write, as 0.1 does.
What should: promise 1. They wait for that disk.
"""

from plumbing import judge
from plumbing.half_upgraded import after_a_blackout

c = after_a_blackout(upgraded=(4, 5))
read = c.resumes(1) and c.get(1, "precious")
judge(read == [], f"without n5's disk, an acknowledged key reads as {read}: {c.states()}")
