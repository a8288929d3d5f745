"""Two of three members are restored. The third is forgotten, and runs on its old disk.

Without the fix: `caulk status` says to check the network.
What should: it says that every member must be restored.
"""

from plumbing import caulk, endpoints, judge, until
from plumbing.power import need, needing
from plumbing.racks import Racks

with needing("a backup"):
    c = Racks("---").resuming().found()
    backup = c.back_up()
c.cut_power(*c.all)
c.wipe(1, 2)
need(all(c.restore(n, backup) for n in (1, 2)), "a restore")
c.start(*c.all)
need(until(lambda: set(c.states().values()) == {"waiting"}), "three members that wait")
said = caulk("status", endpoints(*c.all))[1]
judge("check the network" in said or "Restore and start every member" not in said, said[-400:])
