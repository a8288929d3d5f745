"""While a cluster's quota is full, `caulk fleet hold` refuses each of its machines, and no drain can move it. That
blocks the restarts that would raise the quota.

What should happen: a healthy cluster grants the hold.
"""

from plumbing import caulk, judge
from plumbing.fleet import SIX_MACHINES, Fleet

f = Fleet(SIX_MACHINES, {"billing": {"keepers": 0}})
f.settings["quota-backend-bytes"] = "16MB"
first, second, *_ = f.found().machines()
for size in 500_000, 10_000, 100, 1:
    for number in range(400):
        if not f.put(first, f"k{size}-{number}", "x" * size):
            break
said = caulk("fleet", "hold", second, "--wait=5s")[1]
judge("space exceeded" in said, said)
