"""The member may not read the files that `caulk restore` has left, as if root had run that.

What should happen: it exits, and names the permission. It used to call the restore damaged, and to advise another.
"""

import os
import subprocess

from plumbing import CAULK, SCRATCH, caulk, judge, launch, until
from plumbing.operating import BACKUP_OF_0_1
from plumbing.power import need

WITHOUT_ROOTS_RIGHTS = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.getuid() == 0)
data = SCRATCH / "data"
need(caulk("restore", BACKUP_OF_0_1, f"--data-dir={data}")[0], "a restore")
for file in data.iterdir():
    file.chmod(0)
flags = [f"--data-dir={data}", f"--run-dir={SCRATCH}/run", "--name=n1", "--initial-cluster=n1=http://localhost:2380"]
member = launch(*WITHOUT_ROOTS_RIGHTS, CAULK, "serve", *flags, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
until(lambda: member.poll() is not None)
member.kill()
said = member.communicate()[0]
judge("chown" not in said, said)
