"""n5 is switched off, and the keepers are restarted one at a time, as in an upgrade. Later the rack of n1 and n2 fails,
and n5 is switched on.

What happened: n5 waits for n1 and n2 without end, although n3 and n4 never lost power.
What should: promise 5. Writes resume without a person.
"""

import signal

from plumbing.racks import Racks

c = Racks("aabbc", keepers="cd").found()
c.shut_down(5)
for keeper in c.keepers:
    c.kill(keeper, how=signal.SIGTERM)
    c.start(keeper)
    c.settle()
c.write_for(3, 5)
c.cut_power(1, 2)
c.start(5)
c.judge_whether_it_resumes(3)
