"""Under --strict-recovery one of two keepers dies, and the cluster works on until no roster names it. A rack of three
then loses power, and returns on intact disks.

What happens: the three wait for the dead keeper without end, although the other one vouches.
What should: promise 5. Writes resume without a person.
"""

from plumbing.racks import Racks

c = Racks("aaabc", keepers="bc", flags="--strict-recovery").found()
c.cut_power(c.keepers[1])
c.write_for(4, 12)
c.cut_power(1, 2, 3)
c.start(1, 2, 3)
c.judge_whether_it_resumes(4)
