"""Three of five disks move to spare machines, one at a time. Later all three are stopped cleanly and moved back to
their first machines, which have old memos. Both keepers run throughout.

What happened: a loss is reported.
What should: promise 5. Writes resume without a person.
"""

import signal
import time

from plumbing.racks import Racks

c = Racks("aabbc", keepers="de").found()
three = (1, 2, 5)
for n in three:
    c.kill(n, how=signal.SIGTERM)
    c.start(n, flags=[f"--run-dir={c.run_dir(n)}-spare"])
    c.settle()
c.write(3, "before")
time.sleep(5)
c.kill(*three, how=signal.SIGTERM)
time.sleep(3)
c.start(*three)
c.judge_whether_it_resumes(3)
