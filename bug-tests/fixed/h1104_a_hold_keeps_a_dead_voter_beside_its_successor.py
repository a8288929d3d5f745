"""One of three voters is dead. Its replacement is held as a learner, and yet promoted, as by a request that was on its way.

Without the fix: the hold keeps `apply` from removing the dead voter. With four voters, the stop that was approved ends all writes.
What should: the cluster takes writes.
"""

from plumbing import caulk, judge, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need


def change(verb, body):
    """Returns the newcomer's record, whether this try made the change or an earlier one."""
    f.call(leader, f"/v3/cluster/member/{verb}", body)
    members = f.call(leader, "/v3/cluster/member/list", {}).get("members", [])
    return next((it for it in members if it["peerURLs"] == [url]), None)


f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
leader = f.found().leader()
before = list(f.machines())
old = next(machine for machine in before if machine != leader)
f.stop(old, how=9)
f.plan(retire={old: "dead"})
f.start_units()
new = next(machine for machine in f.machines() if machine not in before)
url = f"http://{new}:{f.machines()[new]['peer_port']}"
learner = need(until(lambda: change("add", {"peerURLs": [url], "isLearner": True})), "a learner")
need(until(lambda: caulk("fleet", "hold", new, "--allow-slow")[0]), "a hold")
need(until(lambda: not (change("promote", {"ID": learner["ID"]}) or learner).get("isLearner")), "a promotion")
until(lambda: caulk("fleet", "apply", "--wait=5s")[0])
f.stop(new)
takes_writes = until(lambda: f.put(leader, "after"))
judge(not takes_writes, f"without the held machine, the cluster takes writes: {takes_writes}")
