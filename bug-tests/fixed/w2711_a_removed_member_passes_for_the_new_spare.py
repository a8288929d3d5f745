"""A healed machine comes back. The next plan puts the new spare on it, with the ports and the unit of the member that was removed.
Nobody restarts that unit, and another voter dies.

The healer must not make the removed member a voter again, on a directory that the lock does not have. A restart would empty it.
"""

from plumbing import caulk, judge, until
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
need(f.status(spare).get("data_dir") != spare["dir"], "a process on the old directory")
until(lambda: "restart its unit" in caulk("fleet", "heal", "--wait=1s")[1] or returned in f.serving("voter"), 60)
said = caulk("fleet", "heal", "--wait=1s")[1]
judge(returned in f.serving("voter") or "restart its unit" not in said, said)
