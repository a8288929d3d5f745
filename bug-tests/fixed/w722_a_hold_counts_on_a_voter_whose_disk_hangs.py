"""In a quiet cluster of three, one voter's disk hangs. `caulk fleet hold` calls another's machine safe to stop.

What should happen: the hold is refused.
"""

from plumbing import caulk, judge
from plumbing.fleet import FIVE_RACKS, Fleet

f = Fleet(FIVE_RACKS, {"billing": {"voters": 3, "keepers": 0}})
f.settings["fsync-window"] = "0"
f.plan()
_, held, sick = sorted(f.machines(), key=lambda it: f.machines()[it]["rank"])
with f.founded_with_a_hung_disk(sick):
    outcome = caulk("fleet", "hold", held, "--allow-slow", "--wait=0")
judge(*outcome)
