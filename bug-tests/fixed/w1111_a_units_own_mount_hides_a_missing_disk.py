"""A lone founder's disk is mounted above its data directory, which is bound onto itself, as systemd does. After a reboot the disk
is missing, and --run-dir is spelled differently.

Without the fix: an empty cluster is founded, and denies an acknowledged key.
What should: the member refuses.
"""

import shutil
import subprocess

from plumbing import CAULK, SCRATCH, Cluster, judge, mount, until
from plumbing.power import need

disk = SCRATCH / "disk"
mount(disk, 500)
c = Cluster(1, "--init-if-blank", home=disk)
bind = 'mkdir -p -m 700 "$0" && mount --rbind "$0" "$0" && exec "$@"'
unit = ("unshare", "--mount", "sh", "-c", bind, c.dir(1), CAULK, "serve")
c.start(1, program=unit, flags=[f"--run-dir={SCRATCH}/run"])
need(until(lambda: c.put(1, "precious")), "a write")
c.kill(1)
shutil.rmtree(SCRATCH / "run")
subprocess.run(["umount", disk], check=True)
c.start(1, program=unit, flags=[f"--run-dir={SCRATCH}/run/"])
need(until(lambda: c.get(1, "precious") == [] or "is not mounted" in c.log(1).read_text()), "a founding or a refusal")
is_denied = c.get(1, "precious") == []
judge(is_denied, f"n1 denies an acknowledged key: {is_denied}")
