"""`backup follow` starts before its disk is mounted, and goes on writing to the hidden folder. `--at latest` then
gives the state from before that start.

What should happen: it goes on in the real folder.
"""

import subprocess

from plumbing import SCRATCH, Cluster, caulk, judge, until
from plumbing.operating import follow
from plumbing.power import need


def latest():
    (SCRATCH / "latest").unlink(missing_ok=True)
    return caulk("backup", "extract", f"--dir={disk}", "--at=latest", SCRATCH / "latest")[1]


c = Cluster(1).found()
disk, folder = SCRATCH / "disk", SCRATCH / "backups"
with follow(disk, [1]):
    need(c.put(1, "old"), "a write")
with follow(folder, [1]):
    subprocess.run(["mount", "--bind", disk, folder], check=True)
    need(c.put(1, "new"), "a write")
    judge(not until(lambda: "2 keys" in latest(), 20), latest())
