"""Release 0.4 backs a fleet up and ships. This release goes on in the same folder, and then on a new machine.

What should happen: after each turn, the folder and the copy restore every write that was reported as shipped, and the
moments that 0.4 saved can still be restored. 0.4 can go on in the folder after a rollback.
"""

import re
import time

from plumbing import CAULK, SCRATCH, caulk, judge, launch, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.machine import PROGRAMS
from plumbing.power import need

OLD, FOLDER, COPY, METRICS = PROGRAMS / "caulk-0.4", SCRATCH / "backups", SCRATCH / "copy", SCRATCH / "caulk.prom"
SHIP = f'install -D "$1" "{COPY}/$2.new" && mv "{COPY}/$2.new" "{COPY}/$2"'


def shipped_until() -> int:
    page = METRICS.read_text() if METRICS.exists() else ""
    return sum(map(int, re.findall(r"shipped_timestamp_seconds\{.*\} (\d+)", page)))


def write_and_ship(key: str) -> None:
    need(until(lambda: any(f.put(machine, key) for machine in f.machines())), "a write")
    now = time.time()
    need(until(lambda: shipped_until() > now), "a write that is shipped")


def keys_at(moment: str, folder: str) -> int:
    (SCRATCH / "moment").unlink(missing_ok=True)
    said = caulk("backup", "extract", f"--dir={folder}/billing", f"--at={moment}", SCRATCH / "moment")[1]
    return sum(map(int, re.findall(r"(\d+) keys?\b", said)))


need(OLD.exists(), "release 0.4")
f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.file["backups"] = {"to": str(FOLDER), "changes": "1s", "ship": SHIP, "ship-every": "1s"}
FOLDER.mkdir()
f.plan()
f.start_units(OLD)
need(until(lambda: launch(OLD, "fleet", "apply", "--found").wait() == 0), "a founded fleet")
written = 0
for turn, program in enumerate([OLD, CAULK, OLD, CAULK, CAULK]):
    if turn == 4:
        FOLDER.rename(SCRATCH / "former")
    service = launch(program, "fleet", "backup", f"--metrics={METRICS}")
    for _ in range(2):
        write_and_ship(f"key{written}")
        written += 1
    service.kill()
    service.wait()
    found = [keys_at("latest", str(FOLDER)), keys_at("latest", str(COPY)), keys_at("3", str(COPY))]
    if found != [written, written, 2]:
        judge(True, f"after turn {turn} and {written} writes, the folder, the copy and its revision 3 have {found}")
is_whole, said = caulk("backup", "verify", COPY / "billing")
judge(not is_whole, said)
