"""Three members of release 0.3 agree to begin from a backup of version 1. One dies as it unpacks, and is started with this release.

Without the fix: it unpacks at a later version and without the backup's holds, so its state is not that of its peers.
What should: it says so and unpacks nothing, and 0.3 can still finish the work.
"""

from plumbing import Cluster, judge, until
from plumbing.operating import BACKUP_OF_0_1, last_release, restore_with
from plumbing.power import need

c, old = Cluster(3), last_release()
restore_with(old, c, 3, BACKUP_OF_0_1)
c.kill(3)
# Its note of the agreement fits, and its log does not.
c.start(3, program=("prlimit", "--fsize=8192", old, "serve"))
for n in 1, 2:
    restore_with(old, c, n, BACKUP_OF_0_1)
need(until(lambda: all("unpacked the backup" in c.log(n).read_text() for n in (1, 2))), "two members that have begun")
need(until(lambda: "it is unpacking the backup" in c.log(3).read_text()), "an agreement")
c.kill(3)
need("unpacked the backup" not in c.log(3).read_text(), "an unpacking that was cut short")
c.start(3)
until(lambda: any(it in c.log(3).read_text() for it in ("unpacked the backup", "under another release")))
if "under another release" not in c.log(3).read_text():
    judge(True, c.log(3).read_text().splitlines()[-1])
c.kill(3)
c.start(3, program=(old, "serve"))
judge(not until(lambda: c.put(3, "key")), f"with 0.3 again: {c.states()}")
