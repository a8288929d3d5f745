"""n3's disk loses its metadata and its last write, and is recovered at a new address. n1 and n2 then run again.

Without the fix: they take that disk for an old copy, and go on.
What should: they halt.
"""

import signal

from plumbing.splits import (
    judge_whether_the_old_side_halts,
    recover_at_new_addresses,
    three_of_which_two_freeze,
)

c = three_of_which_two_freeze()
c.ruin(3, b"before")
for copy in c.dir(3).glob("meta-*"):
    copy.write_bytes(bytes(copy.stat().st_size))
recover_at_new_addresses(c)
c.send_signal(signal.SIGCONT, 1, 2)
judge_whether_the_old_side_halts(c)
