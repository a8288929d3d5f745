"""`follow` is stopped for its upgrade, and started again just after `caulk finalize`.

What happens: a revision from before `finalize` is extracted at version 4, which 0.3 refuses.
What should: "in the format that the cluster had then" (backups.md).
"""

import subprocess
import time

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until
from plumbing.operating import follow, last_release
from plumbing.power import need

old, folder, c = last_release(), SCRATCH / "backups", Cluster(3)
c.start(*c.all, program=(old, "serve"))
need(until(lambda: subprocess.call([old, "init", endpoints(*c.all)]) == 0), "a founding")
for n in c.all:
    need(until(lambda: all(c.passes(it, "/readyz") for it in c.all)), "three that are ready")
    c.kill(n, how=15)
    c.start(n)
need(until(c.all_count), "an upgrade")
with follow(folder, c.all):
    time.sleep(1)
revision = c.put(1, "wanted")
c.put(1, "later, but before finalize")
need(caulk("finalize", "--to=4", endpoints(*c.all))[0], "version 4")
with follow(folder, c.all):
    time.sleep(1)
need(caulk("backup", "extract", f"--dir={folder}", f"--at={revision}", SCRATCH / "x")[0], "the moment")
done = subprocess.run([old, "backup", "verify", SCRATCH / "x"], capture_output=True, text=True, check=False)
judge(done.returncode != 0, done.stdout + done.stderr)
