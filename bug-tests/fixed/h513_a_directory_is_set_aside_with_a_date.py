"""To start a fleet's member on an empty directory, an operator gives its old one today's date.

What happened: the member took that for the serial of a later lock, and would not start.
What should: it refills.
"""

from plumbing import SCRATCH, judge, until
from plumbing.fleet import SIX_MACHINES, Fleet

fleet = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}}).found()
machine = min(fleet.machines())
fleet.stop(machine)
next((SCRATCH / machine / "caulk").glob("billing.*")).rename(SCRATCH / machine / "caulk/billing.20270109")
fleet.boot(machine)
judge(not until(lambda: fleet.put(machine, "key"), 60), f"it is {fleet.call(machine, '/status').get('state', 'down')}")
