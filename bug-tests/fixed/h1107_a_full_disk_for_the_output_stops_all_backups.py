"""The output of `fleet backup` goes to a full disk, and that of the backups has room.

Without the fix: the command exits after its first round.
What should: it goes on taking backups.
"""

from pathlib import Path

from plumbing import CAULK, SCRATCH, judge, launch, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

seen: set[Path] = set()


def backups():
    """How many there have been. A write makes each differ from the last."""
    f.put(leader, "key")
    seen.update(SCRATCH.glob("b/billing/backup-*"))
    return len(seen)


f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.file["backups"] = {"to": str(SCRATCH / "b"), "full": "1s"}
leader = f.found().leader()
with open("/dev/full", "w") as full:
    command = launch(CAULK, "fleet", "backup", stdout=full, stderr=full)
need(until(backups), "a first backup")
until(lambda: backups() >= 3 or command.poll() is not None, 60)
judge(len(seen) < 3 or command.poll() is not None, f"it took {sorted(it.name for it in seen)}, and has exited with {command.poll()}")
