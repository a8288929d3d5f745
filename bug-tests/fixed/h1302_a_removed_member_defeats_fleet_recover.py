"""One of five voters is drained. `fleet apply` is killed between the removal and the promotion, so four vote. Two of them die.

Without the fix: `fleet recover` counts neither replacement: "3 members must answer, not 2".
What should: it recovers the cluster.
"""

import time

from plumbing import judge, until
from plumbing.fleet import Fleet
from plumbing.power import need

f = Fleet({f"r{r}": f"127.0.{r}.[1-3]" for r in range(1, 6)}, {"billing": {"voters": 5, "keepers": 0}}).found()
drained, *dead, other, stays = sorted(f.machines())
old_id = need(until(lambda: f.call(drained, "/v3/maintenance/status", {}).get("header")), "an id")["member_id"]
f.plan(retire={drained: "drain"})
f.start_units()
(new,) = set(f.machines()) - {drained, *dead, other, stays}


def change(call, request, voters):
    f.call(stays, f"/v3/cluster/member/{call}", request)
    lists = [f.call(machine, "/status").get("members", []) for machine in (other, stays, new)]
    return all(sorted(it["kind"] for it in members) == ["learner"] + ["voter"] * voters for members in lists)


learner = {"isLearner": True, "peerURLs": [f"http://{new}:{f.machines()[new]['peer_port']}"]}
need(until(lambda: change("add", learner, 5)), "a learner")
time.sleep(2)
need(until(lambda: change("remove", {"ID": old_id}, 4)), "a removal")
need(until(lambda: f.put(stays, "k")), "a write")
time.sleep(4)
f.take_disks_away(*dead)
f.plan(retire={drained: "drain", **dict.fromkeys(dead, "dead")})
f.start_units()
refusal = f.recover()
judge(bool(refusal), refusal or "it is recovered")
