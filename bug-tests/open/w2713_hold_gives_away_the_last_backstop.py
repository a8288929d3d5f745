"""The machine of a cluster's only backstop is to be held for maintenance.

What happens: `fleet hold` says that it is safe to stop, and that no write will be slow. The cluster then has no backstop.
What should: it refuses, or names the risk.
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
is_held, said = caulk("fleet", "hold", keeper, "--wait=10s")
judge(is_held and "backstop" not in said, said)
