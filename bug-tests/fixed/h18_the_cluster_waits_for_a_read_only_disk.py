"""All five lose power, and one comes back with its file system read-only. All its files are intact.

What happened: it told its peers nothing, so they waited for ever, and `caulk status` said that there was nothing to do.
What should: the cluster resumes, and `caulk status` says what a person must do.
"""

import subprocess
import time

from plumbing import Cluster, caulk, endpoints, judge, until

c = Cluster().resuming().found()
assert until(lambda: c.put(1, "key"))
time.sleep(1)
c.cut_power(*c.all)
subprocess.run(["mount", "--bind", "-o", "ro", c.dir(5), c.dir(5)], check=True)
c.start(*c.all)
seconds = c.seconds_to_write(1)
_, said = caulk("status", endpoints(*c.all))
judge(seconds > 30 or "To do: nothing" in said, f"no write for {seconds:.0f} s. {said.splitlines()[-1]}")
