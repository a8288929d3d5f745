"""`caulk inspect` is run on whole files, on a disk that is mounted read-only.

What happens: it opens them for writing, and takes the error for damage.
What should: it says that they are whole.
"""

import signal
import subprocess

from plumbing import Cluster, caulk, judge

c = Cluster(1).found()
assert c.put(1, "key")
c.kill(1, how=signal.SIGTERM)
assert caulk("inspect", f"--data-dir={c.dir(1)}")[0]
subprocess.run(["mount", "--bind", "-o", "ro", c.dir(1), c.dir(1)], check=True)
is_whole, said = caulk("inspect", f"--data-dir={c.dir(1)}")
judge(not is_whole, said)
