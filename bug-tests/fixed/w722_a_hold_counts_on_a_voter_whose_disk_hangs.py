"""In a quiet cluster of three, one voter's disk hangs. `caulk fleet hold` calls another's machine safe to stop.

What should happen: the hold is refused.
"""

import subprocess

from plumbing import SCRATCH, caulk, judge
from plumbing.fleet import FIVE_RACKS, Fleet
from plumbing.power import need


def shell(*words):
    subprocess.run(words, check=True)


f = Fleet(FIVE_RACKS, {"billing": {"voters": 3, "keepers": 0}})
f.settings["fsync-window"] = "0"
f.plan()
_, held, sick = sorted(f.machines(), key=lambda it: f.machines()[it]["rank"])
(SCRATCH / sick).mkdir()
shell("mkfs.ext4", "-q", "disk.img", "256M")
shell("mount", "-o", "loop", "disk.img", sick)
f.found()
need(f.leader() != sick, "another leader")
shell("fsfreeze", "--freeze", sick)
try:
    succeeded, said = caulk("fleet", "hold", held, "--allow-slow", "--wait=0")
finally:
    shell("fsfreeze", "--unfreeze", sick)
judge(succeeded, said)
