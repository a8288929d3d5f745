"""The full backup does not fit, so the changes restore nothing. The metric says that every write is saved.

What should happen: it stays at 0 until a backup leads to the changes.
"""

import re
import subprocess

from plumbing import CAULK, SCRATCH, judge, launch, mount, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need


def saved_until():
    page = metrics.read_text() if metrics.exists() else ""
    return sum(map(int, re.findall(r"changes_timestamp_seconds\{.*\} (\d+)", page)))


folder, metrics = SCRATCH / "backups", SCRATCH / "caulk.prom"
f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.file["backups"] = {"to": str(folder), "changes": "1s"}
need(f.found().put(f.leader(), "key", "x" * 1_400_000), "a write")
mount(folder, megabytes=1)
launch(CAULK, "fleet", "backup", f"--metrics={metrics}")
need(until(lambda: list(folder.glob("billing/changes-*"))), "changes")
if until(saved_until, 5):
    judge(True, "the metric says that all is saved")
subprocess.run(["mount", "-o", "remount,size=20m", folder], check=True)
judge(not until(saved_until), f"with room for a backup, the metric is {saved_until()}")
