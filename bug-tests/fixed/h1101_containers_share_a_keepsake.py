"""Two containers share /var/tmp and the path of their data, but each has its own disk and run directory. The first had a member
of a cluster that outgrew its flags.

Without the fix: the second cannot found a cluster.
What should: it can.
"""

from plumbing import SCRATCH, judge, until
from plumbing.racks import Racks

c = Racks("-", flags="--init-if-blank --allow-lone-voter-changes")
c.start(1)
c.write(1, "key")
c.add_member(2)
c.start(2)
c.settle()
c.cut_power(*c.all)
c.wipe(1)
c.start(1, flags=[f"--run-dir={SCRATCH / 'second'}"])
is_founded = until(lambda: c.put(1, "key"))
judge(not is_founded, f"the second container founds a cluster: {bool(is_founded)}")
