"""In a quiet cluster of three, a keeper's disk hangs. `caulk fleet hold` says that no write will be slow without a
voter's machine, although each then takes the whole window.

What should happen: the hold needs --allow-slow.
"""

from plumbing import caulk, judge
from plumbing.fleet import FIVE_RACKS, Fleet

f = Fleet(FIVE_RACKS, {"billing": {"voters": 3}})
f.plan()
with f.founded_with_a_hung_disk(min(f.machines("keepers"))):
    outcome = caulk("fleet", "hold", max(f.machines(), key=lambda it: f.machines()[it]["rank"]), "--wait=0")
judge(*outcome)
