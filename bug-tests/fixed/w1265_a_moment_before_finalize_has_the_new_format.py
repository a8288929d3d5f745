"""`follow` is stopped for its upgrade, and started again just after `caulk finalize`.

A revision from before `finalize` used to be extracted at version 5, which 0.4 refuses. One from after it must have the new format.
"""

import subprocess
import time

from plumbing import SCRATCH, Cluster, caulk, endpoints, judge, until
from plumbing.machine import PROGRAMS
from plumbing.operating import follow
from plumbing.power import need

old, folder, c = PROGRAMS / "caulk-0.4", SCRATCH / "backups", Cluster(3)
need(old.exists(), "release 0.4")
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
need(caulk("finalize", "--to=5", endpoints(*c.all))[0], "version 5")
later = c.put(1, "after finalize")
with follow(folder, c.all):
    time.sleep(1)


def is_of_the_old_format(moment: int) -> bool:
    path = SCRATCH / f"at-{moment}"
    need(caulk("backup", "extract", f"--dir={folder}", f"--at={moment}", path)[0], "the moment")
    return subprocess.call([old, "backup", "verify", path]) == 0


are_old = [is_of_the_old_format(it) for it in (revision, later)]
judge(are_old != [True, False], f"0.4 reads the moments before and after finalize: {are_old}")
