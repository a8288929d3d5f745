"""Each member has a certificate for its own host, and an upgrade is not finalized. One goes down just after a forced
recovery, before the secret that follows it. That is the same state as between a removal and its secret.

What happens: it has no secret that a removed member lacks, so it refuses newcomers until its flags name them.
What should: three healthy voters of five take writes.
"""

from plumbing import Certified, endpoints, launch, until
from plumbing.newcomers import judge_a_member_that_left_at_a_recovery
from plumbing.operating import release_0_1
from plumbing.power import need

c = Certified(3, "--fsync-window=1s")
c.start(*c.all, program=(release_0_1(), "serve"))
need(until(lambda: launch(release_0_1(), "init", endpoints(*c.all)).wait() == 0), "a founding")
need(until(lambda: c.put(1, "first")), "a write")
c.kill(*c.all)
c.start(*c.all)
need(until(c.is_healthy), "an upgrade")
judge_a_member_that_left_at_a_recovery(c)
