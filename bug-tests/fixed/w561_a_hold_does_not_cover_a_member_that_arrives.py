"""A drain moves a voter onto a machine that is held. The machine of a second voter can then be held too, and stopping
both stops the cluster.

What should happen: the move or the second hold is refused.
"""

import json

from plumbing import caulk, judge
from plumbing.fleet import Fleet
from plumbing.power import need


def clusters_on(machine):
    return {cluster for at, cluster, _ in f.units if at == machine}


def placements():
    for drained in f.machines():
        moves = json.loads(f.plan("--json", {drained: "drain"}))["moves"]
        for first in [move["to"] for move in moves if move["cluster"] == "billing" and clusters_on(move["to"])]:
            for second in f.machines():
                if second != drained and not clusters_on(first) & (clusters_on(second) | clusters_on(drained)):
                    yield drained, first, second


racks = {f"r{rack}": f"127.0.{rack}.[1-4]" for rack in (1, 2, 3, 4)}
f = Fleet(racks, {"billing": {"voters": 3}, "cell-[1-3]": {}}).found()
drained, first, second = need(list(placements()), "machines that share no cluster")[0]
need(f.hold(first), "a first hold")
f.plan(retire={drained: "drain"})
f.start_units()
if not (caulk("fleet", "apply", "--wait=20s")[0] and f.hold(second)):
    judge(False, "the move or the second hold was refused")
f.stop(drained, first, second)
judge(not f.takes_writes(), f"{first} and {second} were both called safe to stop")
