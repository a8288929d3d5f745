"""A member's data is in a directory that a restore has named, and its lock knows nothing of that.

What should happen: it refuses to start blank. It used to take the serial for a date.
"""

from plumbing import SCRATCH, judge, until
from plumbing.fleet import SIX_MACHINES, Fleet

fleet = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}}).found()
machine = min(fleet.machines())
fleet.stop(machine)
next((SCRATCH / machine / "caulk").glob("billing.*")).rename(SCRATCH / machine / "caulk/billing.1799580896")
fleet.boot(machine)
member = fleet.units[machine, "billing", "members"]
until(lambda: member.poll() is not None or "state" in fleet.call(machine, "/status"))
judge(member.poll() in (None, 0), f"it is {fleet.call(machine, '/status').get('state', 'down')}")
