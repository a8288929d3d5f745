"""Each member has a certificate for its own host. One goes down just after a forced recovery, and returns to newcomers.

What happened: it had no secret that a removed member lacks, so it refused them until its flags named them.
What should: three healthy voters of five take writes.
"""

from plumbing import Certified
from plumbing.newcomers import judge_a_member_that_left_at_a_recovery

judge_a_member_that_left_at_a_recovery(Certified(3, "--fsync-window=1s").found())
