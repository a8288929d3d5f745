"""A backup is taken while a member is held. The hold is released, and the backup is later restored.

Without the fix: the member is held again, which silences its alerts.
What should: a restored cluster has no holds.
"""

from plumbing import Cluster, judge, until
from plumbing.holds import hold_lease
from plumbing.power import need

c = Cluster(1).found()
need(until(lambda: "ID" in c.call(1, "/v3/lease/grant", {"ID": hold_lease(1), "TTL": 1800})), "a hold")
backup = c.back_up()
need("header" in c.call(1, "/v3/lease/revoke", {"ID": hold_lease(1)}), "its release")
c.cut_power(1)
c.wipe(1)
need(c.restore(1, backup), "a restore")
c.start(1)
need(until(lambda: c.put(1, "key")), "a write")
is_held = until(lambda: "\ncaulk_held{" in c.send(1, "/metrics").read().decode(), 5)
judge(is_held, f"after the restore, the member is held: {is_held}")
