"""n3's disk is recovered at a new address. n1 and n2 then run again, and admit n3's old machine on an empty disk before
any call of the new cluster reaches them.

Without the fix: they take the recovered disk for one that was discarded, and go on.
What should: they halt.
"""

import signal

from plumbing import until
from plumbing.power import need
from plumbing.splits import (
    judge_whether_the_old_side_halts,
    recover_at_new_addresses,
    three_of_which_two_freeze,
)

c = three_of_which_two_freeze()
recover_at_new_addresses(c)
c.kill(21, 22, 23)
c.send_signal(signal.SIGCONT, 1, 2)
c.start(3)
need(until(lambda: c.is_ready(3)), "an empty disk that is admitted")
c.start(21, 22, 23)
judge_whether_the_old_side_halts(c)
