"""n1's full disk mends a short segment by splitting it. It loses power, forgets the rename, and comes back read-only.
An entry in the second half is ruined on the other two.

Without the fix: n1 does not hand the entry out, so no write is taken, and `caulk recover` offers to give it up.
What should: the others repair the entry from n1.
"""

import os
import signal
import subprocess
import time

from plumbing import until
from plumbing.power import need
from plumbing.racks import SMALL_DISK, Racks, fill_small_disk

c = Racks("---", flags="--verify-on-start=full")
c.use_small_disk(1, megabytes=120)
c.found()
for i in range(200):
    c.write(2, f"key/{i}", f"<value {i}>" + "v" * 10_000)
time.sleep(3)
c.kill(1, how=signal.SIGTERM)
whole = c.segments(1)[0]
os.truncate(whole, 300_000)
filler = fill_small_disk()
c.start(1)
need(until(lambda: not whole.exists() and c.state(1) == "serving"), "a split")
c.cut_power(1)
c.segments(1)[0].rename(whole)
filler.unlink()
subprocess.run(["mount", "-o", "remount,ro,bind", SMALL_DISK], check=True)
c.kill(2, 3)
for n in (2, 3):
    c.ruin(n, b"<value 60>")
c.start(*c.all)
c.judge_whether_it_resumes(2)
