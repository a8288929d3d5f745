"""With a lock from before a cluster was founded, `fleet backup` passes over it and succeeds. With one from before a
move, `fleet hold` calls the new member's machine safe to stop, without asking its cluster.

What should happen: the cluster is backed up, and the hold is refused.
"""

import shutil

from plumbing import SCRATCH, caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.settings["fsync-window"] = "0"
f.file["backups"] = {"to": str(SCRATCH / "backups")}
f.plan()
shutil.copy("fleet.lock", "older.lock")
before = f.found().machines()
caulk("fleet", "backup", "--once", "--lock=older.lock")
backups = len(list(SCRATCH.glob("backups/billing/backup-*")))

f.plan(retire={min(before): "drain"})
f.start_units()
need(caulk("fleet", "apply", "--wait=30s")[0], "a move")
[new] = f.machines().keys() - before
is_held, said = caulk("fleet", "hold", new, "--lock=older.lock")
judge(is_held or not backups, f"{backups} backups. {said}")
