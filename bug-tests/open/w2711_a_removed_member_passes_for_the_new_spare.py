"""A healed machine comes back. The next plan puts the new spare on it, with the ports and the unit of the member that was removed.
Nobody restarts that unit, and another voter dies.

What happens: the healer makes the removed member a voter again, on a directory that the lock does not have. A restart empties it.
What should: no voter runs on such a directory.
"""

from plumbing import judge, until
from plumbing.healing import Healing, three_racks
from plumbing.power import need

f = Healing(three_racks(3), {"billing": {}}).found()
returned = f.heal_a_voter()
old = f.machines()[returned]
f.boot(returned)
need(until(lambda: f.status(old)), "a member that runs again")
f.plan()
f.start_units()
spare = f.spare()
need(spare["machine"] == returned, "a spare in the removed member's place")
f.stop(f.beside_the_spare(), how=9)
f.start_healer()
votes = until(lambda: returned in f.serving("voter"), 60)
used = f.status(spare).get("data_dir")
judge(votes and used != spare["dir"], f"the lock has {spare['dir']}, the process has {used}, and it votes: {votes}")
