"""`backups.to` is on a disk of /etc/fstab that is not mounted, so the folder is there and empty.

No cluster must be founded until that disk is mounted, since it may have backups.
"""

import subprocess

from plumbing import SCRATCH, caulk, judge, mount, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
folder = SCRATCH / "backups"
f.file["backups"] = {"to": str(folder)}
folder.mkdir()
(SCRATCH / "fstab").write_text(f"LABEL=backups {folder} xfs nofail 0 2\n")
need(subprocess.run(["mount", "--bind", SCRATCH / "fstab", "/etc/fstab"], check=False).returncode == 0, "an /etc/fstab of its own")
f.plan()
f.start_units()
is_founded, said = caulk("fleet", "apply", "--found", "--wait=30s")
if is_founded or "is not mounted" not in said:
    judge(True, said)
folder.rmdir()
mount(folder, 16)
is_founded = until(lambda: caulk("fleet", "apply", "--found")[0], 90)
judge(not is_founded, f"it is founded once the disk is mounted: {is_founded}")
