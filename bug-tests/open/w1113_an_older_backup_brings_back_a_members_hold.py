"""A backup is taken of a cluster of 0.1, with the lease of a member's hold. This release restores it.

What happens: the member is held again, which silences its alerts.
What should: a restored cluster has no holds.
"""

from plumbing import judge, until
from plumbing.holds import hold_lease
from plumbing.operating import old_cluster, snapshot
from plumbing.power import need

c = old_cluster(1)
need(until(lambda: "ID" in c.call(1, "/v3/lease/grant", {"ID": hold_lease(1), "TTL": 1800})), "a hold")
backup = snapshot(1)
c.cut_power(1)
c.wipe(1)
need(c.restore(1, backup), "a restore")
c.start(1)
need(until(lambda: c.put(1, "key")), "a write")
is_held = until(lambda: "\ncaulk_held{" in c.send(1, "/metrics").read().decode(), 5)
judge(is_held, f"after the restore, the member is held: {is_held}")
