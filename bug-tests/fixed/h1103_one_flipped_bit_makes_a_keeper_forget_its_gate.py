"""A keeper of a quiet cluster was restarted. All lose power, and one bit flips in the newer copy of that keeper's state.

Without the fix: a loss is reported, since only that copy said that the run's gate was shut.
What should: the cluster resumes by itself.
"""

import signal
import time

from plumbing import overwrite
from plumbing.racks import Racks

c = Racks("aabbc", keepers="de").resuming().found()
c.write(1, "key")
time.sleep(6)
c.kill(11, how=signal.SIGTERM)
c.start(11)
c.settle()
time.sleep(15)
c.cut_power(*c.all, *c.keepers)
newer = max(c.dir(11).glob("*state*"), key=lambda path: path.stat().st_mtime_ns)
overwrite(newer, 60, bytes([newer.read_bytes()[60] ^ 1]))
c.start(*c.all, *c.keepers)
c.judge_whether_it_resumes(1)
