"""A backup is taken of a cluster at version 1, with the lease of a member's hold. This release restores it.

What happened: the member was held again, which silenced its alerts.
What should: a restored cluster has no holds.
"""

from plumbing import Cluster, judge, until
from plumbing.holds import hold_lease
from plumbing.operating import BACKUP_OF_0_1, last_release, restore_with, snapshot
from plumbing.power import need

# Release 0.3 keeps a backup's version.
c = Cluster(1)
restore_with(last_release(), c, 1, BACKUP_OF_0_1)
need(until(lambda: c.put(1, "first")) and c.status(1)["cluster_version"] == 1, "a cluster at version 1")
need(until(lambda: "ID" in c.call(1, "/v3/lease/grant", {"ID": hold_lease(1), "TTL": 1800})), "a hold")
backup = snapshot(1)
c.cut_power(1)
c.wipe(1)
need(c.restore(1, backup), "a restore")
c.start(1)
need(until(lambda: c.put(1, "key")), "a write")
is_held = until(lambda: "\ncaulk_held{" in c.send(1, "/metrics").read().decode(), 5)
judge(is_held, f"after the restore, the member is held: {is_held}")
