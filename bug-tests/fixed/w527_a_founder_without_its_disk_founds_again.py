"""n1 has --init-if-blank and lists only itself, as under kubeadm. Two members join. After a blackout n1 starts before
the others, without its mount, in a new container.

Without the fix: it founds an empty cluster, and denies acknowledged keys even while the others call it.
What should: it stops serving once it hears of the older cluster.
"""

import shutil

from plumbing import SCRATCH, judge, until
from plumbing.machine import KEEPSAKES
from plumbing.racks import Racks

c = Racks("-", flags="--init-if-blank --allow-lone-voter-changes")
c.start(1)
c.write(1, "precious")
for n in (2, 3):
    c.add_member(n)
    c.start(n)
    c.settle()
c.cut_power(*c.all)
c.dir(1).rename(SCRATCH / "unmounted")
shutil.rmtree(KEEPSAKES, ignore_errors=True)
c.start(1)
until(lambda: c.state(1) == "serving", 15)
c.start(2, 3)
until(lambda: c.state(1) == "lost", 15)
read = c.get(1, "precious")
judge(read == [], f"after the others have started, n1 reads an acknowledged key as {read}")
