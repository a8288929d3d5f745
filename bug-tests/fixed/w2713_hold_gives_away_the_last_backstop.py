"""The machine of a cluster's only backstop is to be held for maintenance.

`fleet hold` must refuse that without `--allow-slow`, and name the risk either way.
"""

from plumbing import caulk, judge, until
from plumbing.fleet import Fleet
from plumbing.healing import three_racks
from plumbing.power import need

f = Fleet(three_racks(3), {"billing": {"keepers": 1}})
f.file["power-safe"] = "127.0.[1-3].[1-3]"
f.found()
(keeper,) = f.machines("keepers")
need(until(lambda: f.call(f.leader(), "/status")["keepers"][0].get("backstop")), "a backstop")
is_held, refusal = caulk("fleet", "hold", keeper, "--wait=3s")
is_allowed, said = caulk("fleet", "hold", keeper, "--wait=10s", "--allow-slow")
need(is_allowed, "a hold with --allow-slow")
judge(is_held or "no backstop" not in said, f"{refusal} {said}")
