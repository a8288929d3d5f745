"""A lone member with --init-if-blank has its data on a bind mount from the same file system. It restarts without the mount.

Without the fix: it founds an empty cluster, which denies an acknowledged key.
What should: it refuses, and names the mount.
"""

import subprocess

from plumbing import SCRATCH, Cluster, judge, until
from plumbing.power import need

c = Cluster(1, "--init-if-blank")
volume = SCRATCH / "volume"
for folder in (volume, c.dir(1)):
    folder.mkdir(mode=0o700)
subprocess.run(["mount", "--bind", volume, c.dir(1)], check=True)
c.start(1)
need(until(lambda: c.put(1, "precious")), "a write")
c.kill(1)
c.start(1)
need(until(lambda: c.put(1, "later")), "a write after a restart")
c.cut_power(1)
subprocess.run(["umount", c.dir(1)], check=True)
c.start(1)
need(until(lambda: c.get(1, "precious") == [] or "is not mounted" in c.log(1).read_text()), "a founding or a refusal")
is_denied = c.get(1, "precious") == []
judge(is_denied, f"n1 denies an acknowledged key: {is_denied}")
