"""The voters' disks go back by more than the window, to before a learner first started. It has the last copy of a
write, and boots 6 s after them.

What happened: by then they answer reads without the write.
What should: they give a learner 10 s, as the limits say.
"""

import time

from plumbing import judge, until
from plumbing.power import Moment, need
from plumbing.racks import Racks

c = Racks("---").resuming().found()
c.add_member(4, is_learner=True)
time.sleep(12)
moment = Moment(c, 1, 2, 3)
c.write(1, "precious")
c.start(4)
need(until(lambda: c.status(4).get("commit_index", 0) >= c.status(1).get("last_index", 1)), "a copy on the learner")
time.sleep(1.5)
c.cut_power(*c.all)
moment.drop_later_writes(at_most=60)
c.start(1, 2, 3)
time.sleep(6)
c.start(4)
answer = until(lambda: [it] if (it := c.get(1, "precious", timeout=5)) is not None else None, 10)
judge(answer == [[]], f"reads of an acknowledged key that the learner holds: {answer}")
