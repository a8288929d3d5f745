"""Three of five voters lose power. One returns on its intact disk, with another run directory, as in a new container.

What happens: it waits for one of the absent two, and no write is taken.
What should: it recovers from the two healthy members, as in 0.2.
"""

from plumbing import SCRATCH, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("-----").found()
c.write(1, "before")
c.settle()
c.cut_power(1, 2, 3)
c.start(3, flags=[f"--run-dir={SCRATCH}/other"])
need(until(lambda: c.state(3)), "a member that returns")
c.judge_whether_it_resumes(4)
