"""n1 has --init-if-blank and lists only itself, as under kubeadm. A member joins. After a blackout n1 starts first,
without its mount.

Without the fix: it founds an empty cluster, which denies an acknowledged key until the other member calls.
What should: it refuses.
"""

from plumbing import SCRATCH, judge, until
from plumbing.racks import Racks

c = Racks("-", flags="--init-if-blank --allow-lone-voter-changes")
c.start(1)
c.write(1, "precious")
c.add_member(2)
c.start(2)
c.settle()
c.cut_power(*c.all)
c.dir(1).rename(SCRATCH / "unmounted")
c.start(1)
is_denied = until(lambda: c.get(1, "precious") == [], 15)
judge(is_denied, f"n1 denies an acknowledged key: {is_denied}")
