"""This release's `caulk recover` is run on members that still run 0.1. One of those is then elected.

What happens: the revision has 16 digits for good, although the plan showed 13.
What should: it has at most 14.
"""

from plumbing import caulk, endpoints, judge, until
from plumbing.operating import old_cluster, release_0_1
from plumbing.power import need

c = old_cluster(3, "--fsync-window=0")
c.cut_power(2, 3)
c.wipe(2, 3)
c.start(2, 3, program=(release_0_1(), "serve"))
need(until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0]), "a recovery")
revision = need(until(lambda: c.put(1, "after")), "a write")
judge(len(str(revision)) > 14, f"the revision is {revision}")
