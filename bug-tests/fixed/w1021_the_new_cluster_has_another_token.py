"""n3's disk is recovered at a new address, under another --initial-cluster-token. n1 and n2 then run again.

Without the fix: they refuse the new cluster's calls, and go on.
What should: they halt.
"""

import signal

from plumbing.splits import (
    judge_whether_the_old_side_halts,
    recover_at_new_addresses,
    three_of_which_two_freeze,
)

c = three_of_which_two_freeze()
recover_at_new_addresses(c, "--initial-cluster-token=after-the-fire")
c.send_signal(signal.SIGCONT, 1, 2)
judge_whether_the_old_side_halts(c)
