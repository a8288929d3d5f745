"""One of five voters is dead, so the outage of a rack with two others would stop the cluster. A heal begins.

`fleet status` must say so until the spare votes.
"""

from plumbing import caulk, judge, until
from plumbing.healing import Healing, rack_of, three_racks
from plumbing.power import need

f = Healing(three_racks(4), {"billing": {}}).found()
racks = [rack_of(it) for it in f.machines()]
dead = next(it for it in f.machines() if racks.count(rack_of(it)) == 2)
needed = next(it for it in racks if racks.count(it) == 2 and it != rack_of(dead))


def warns():
    return f"An outage of rack {needed} would now stop" in caulk("fleet", "status")[1]


def has_a_learner():
    """After one more round of a healer."""
    caulk("fleet", "heal", "--wait=0s")
    return f.serving("learner")


f.stop(dead, how=9)
need(until(warns), "a warning before the heal")
need(until(has_a_learner, 40), "a heal")
still_warns = until(warns)
need(f.serving("learner"), "a spare that does not vote yet")
judge(not still_warns, f"it warns of rack {needed} while the spare is a learner: {still_warns}")
