"""Two of three voters stop. One returns wiped. The other returns on its intact disk, with another run directory, as in
a new container.

What happens: the second waits for the first one's old disk, and no write is taken until `caulk recover`.
What should: it recovers, as in 0.2.
"""

from plumbing import SCRATCH, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a cluster"):
    c = Racks("---").found()
c.write(1, "before")
c.settle()
c.cut_power(1, 3)
c.wipe(1)
c.start(1)
c.start(3, flags=[f"--run-dir={SCRATCH}/other"])
need(until(lambda: c.state(1) and c.state(3)), "two members that return")
c.judge_whether_it_resumes(2)
