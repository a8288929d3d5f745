"""A backup is taken while a keeper is held. The hold is released, the backup is restored, and a keeper is added at the same address.

Without the fix: the keeper is held again, which silences its alerts.
What should: a restored cluster has no holds.
"""

from plumbing import Cluster, caulk, endpoints, initial_cluster, judge, peer_url, until
from plumbing.holds import hold_lease
from plumbing.power import need


def start_voters():
    for n in c.all:
        c.start(n, flags=[f"--rack=r{n}"])


def add_keeper():
    c.start(4, flags=["--keeper", "--rack=r4", initial_cluster(1, 2, 3, 4)])
    need(until(lambda: caulk("keeper", "add", "n4", f"--peer-url={peer_url(4)}", endpoints(*c.all))[0]), "a keeper")


c = Cluster(3)
start_voters()
c.init()
add_keeper()
need(until(lambda: "ID" in c.call(1, "/v3/lease/grant", {"ID": hold_lease(4), "TTL": 1800})), "a hold")
backup = c.back_up()
need("header" in c.call(1, "/v3/lease/revoke", {"ID": hold_lease(4)}), "its release")
c.cut_power(1, 2, 3, 4)
c.wipe(1, 2, 3, 4)
need(all(c.restore(n, backup) for n in c.all), "a restore")
start_voters()
need(until(lambda: c.put(1, "key")), "a write")
add_keeper()
is_held = until(lambda: int(c.call(1, "/v3/lease/timetolive", {"ID": hold_lease(4)}).get("TTL", 0)) > 0, 5)
judge(is_held, f"after the restore, the keeper is held: {is_held}")
