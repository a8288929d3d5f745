"""The disk of --metrics is full, and that of the backups has room.

Without the fix: `fleet backup` exits before its followers have saved anything.
What should: it takes backups.
"""

import subprocess

from plumbing import CAULK, SCRATCH, judge, launch, mount, until
from plumbing.fleet import SIX_MACHINES, Fleet

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.file["backups"] = {"to": str(SCRATCH / "b"), "full": "1h", "changes": "10s"}
f.found().put(f.leader(), "key")
mount(SCRATCH / "var", 1)
subprocess.run(["cp", "/dev/zero", "var/filler"], check=False)
backup = launch(CAULK, "fleet", "backup", "--metrics=var/caulk.prom")
has_one = until(lambda: any(SCRATCH.glob("b/billing/backup-*")))
judge(not has_one or backup.poll() is not None, f"there is a backup: {has_one}; the command has exited with {backup.poll()}")
