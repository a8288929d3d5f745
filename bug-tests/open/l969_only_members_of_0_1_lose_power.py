"""Only n4 is upgraded. It has crashed, and misses a write. The other four lose power, and three disks drop the write.
n5 has it, but starts before its disk is mounted.

What happens: the four go on without the write, as 0.1 does. n4 kept its power, so it holds nobody back.
What should: promise 1. They wait for that disk.
"""

from plumbing import judge
from plumbing.half_upgraded import after_a_blackout

c = after_a_blackout(upgraded=(4,), spared=(4,))
read = c.resumes(1) and c.get(1, "precious")
judge(read == [], f"without n5's disk, an acknowledged key reads as {read}: {c.states()}")
