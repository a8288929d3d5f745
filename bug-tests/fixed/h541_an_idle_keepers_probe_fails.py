"""The voters of an idle cluster have --election-timeout 2500, and its keepers have the default.

What happened: a keeper fails /readyz/keeper half of the time, although the leader counts it.
What should: the probe passes while the keeper counts.
"""

from plumbing import judge, until
from plumbing.power import need
from plumbing.racks import Racks

c = Racks("abc", keepers="de")
for n in c.all:
    c.own_flags[n] += ["--election-timeout=2500", "--heartbeat-interval=250"]
c.found()
leader = c.leader()
fails = until(lambda: not c.is_ready(c.keepers[0]), 40)
keepers = c.status(leader).get("keepers")
need(keepers and all(it["counts"] for it in keepers), "keepers that count")
judge(fails, f"the leader counts both keepers, and the first one's probe {'fails' if fails else 'passes'}")
