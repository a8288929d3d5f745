"""Each member has a certificate for its own host. A forced recovery leaves out a node that answers it, and so draws no
secret. A member goes down before the secret that follows.
That is the same state as between a removal and its secret.

What happens: it has no secret that a removed member lacks, so it refuses newcomers until its flags name them.
What should: three healthy voters of five take writes.
"""

from plumbing import Certified
from plumbing.newcomers import judge_a_member_that_left_at_a_recovery

judge_a_member_that_left_at_a_recovery(Certified(3, "--fsync-window=1s").found(), has_stranger=True)
