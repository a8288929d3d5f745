"""A backup of version 1 is restored on three members, of which one runs release 0.3.

What happened: they began together, although 0.3 begins at version 1 and with the backup's holds, and this release does not.
What should: they wait, and begin once all run one release.
"""

from plumbing import CAULK, Cluster, judge, until
from plumbing.operating import BACKUP_OF_0_1, last_release, restore_with

c = Cluster(3)
for n, program in zip(c.all, [CAULK, CAULK, last_release()]):
    restore_with(program, c, n, BACKUP_OF_0_1)
if not until(lambda: "another release" in c.status(1).get("detail", ""), 15):
    judge(True, f"{c.states()}: {c.status(1).get('detail')}")
c.kill(3)
c.start(3)
judge(not until(lambda: c.put(3, "key")), f"with one release: {c.states()}")
