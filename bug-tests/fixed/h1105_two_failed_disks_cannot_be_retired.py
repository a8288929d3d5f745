"""The disks of two machines turn read-only, and their members keep running. Both are retired as dead.

Without the fix: `apply` moves neither, since each move wants the other member to be sound.
What should: both are moved.
"""

import subprocess

from plumbing import SCRATCH, caulk, judge, mount, until
from plumbing.fleet import Fleet
from plumbing.power import need

f = Fleet({f"r{r}": f"127.0.{r}.[1-3]" for r in (1, 2, 3)}, {"billing": {"keepers": 0}})
f.settings["fsync-window"] = "300ms"
f.plan()
sick = list(f.machines())[-2:]
for machine in sick:
    mount(SCRATCH / machine, 256)
f.found()
f.stop(*sick, how=9)
for machine in sick:
    subprocess.run(["mount", "-o", "remount,ro", machine], check=True)
f.boot(*sick)
need(until(f.takes_writes), "writes")
f.plan(retire=dict.fromkeys(sick, "dead"))
f.start_units()
is_done, said = caulk("fleet", "apply", "--wait=40s")
judge(not is_done, said)
