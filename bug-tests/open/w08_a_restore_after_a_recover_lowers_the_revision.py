"""Every disk is emptied. `caulk recover` keeps nothing, and moves the revision to the time. The backups' timer runs twice.
Then the last good backup is restored, with `--bump-revision 1000000000`.

What happens: `backup take` rotates the good backup away, and the revision falls, so that a resumed watch sees nothing.
What should: the good backup stays, and the revision rises.
"""

import shutil
import time

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until

c = Cluster(3).found()
assert c.put(1, "key", "precious")
good = c.back_up("--keep=2")
copy = shutil.copy(good, SCRATCH / "copy")
c.kill(*c.all)
c.wipe(*c.all)
c.start(*c.all)
assert until(lambda: caulk("recover", "--accept-loss", endpoints(*c.all))[0])
seen = until(lambda: c.put(1, "other"))
for _ in range(2):
    time.sleep(1.1)
    caulk("backup", "take", f"--dir={good.parent}", "--keep=2", endpoints(*c.all))
c.kill(*c.all)
c.wipe(*c.all)
assert all(c.restore(n, copy, "--initial-cluster-token=second", "--bump-revision=1000000000") for n in c.all)
c.start(*c.all)
now = until(lambda: c.put(1, "key"))
judge(now < seen or not good.exists(), f"the revision went from {seen} to {now}. The good backup is kept: {good.exists()}")
