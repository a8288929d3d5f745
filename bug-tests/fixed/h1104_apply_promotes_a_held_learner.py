"""One of three voters is dead, and `apply` is filling its replacement. The replacement's machine is held, and then stopped.

Without the fix: `apply` promotes the held learner, and leaves the dead voter in place. With four voters, the stop ends all writes.
What should: the cluster takes writes.
"""

from plumbing import CAULK, caulk, judge, launch, until
from plumbing.fleet import SIX_MACHINES, Fleet
from plumbing.power import need

f = Fleet(SIX_MACHINES, {"billing": {"voters": 3, "keepers": 0}})
f.settings.update({"segment-bytes": "4MB", "retain-bytes": "300MB", "recovery-budget": "2MB"})
leader = f.found().leader()
for i in range(60):
    need(until(lambda i=i: f.put(leader, f"k{i}", "x" * 1_000_000)), "a write")
before = list(f.machines())
old = next(machine for machine in before if machine != leader)
f.stop(old, how=9)
f.plan(retire={old: "dead"})
f.start_units()
new = next(machine for machine in f.machines() if machine not in before)
apply = launch(CAULK, "fleet", "apply", "--wait=5s")
need(until(lambda: len(f.call(leader, "/status")["members"]) == 4), "a learner")
need(caulk("fleet", "hold", new, "--allow-slow")[0], "a hold")
apply.wait()
f.stop(new)
takes_writes = until(lambda: f.put(leader, "after"))
judge(not takes_writes, f"without the held machine, the cluster takes writes: {takes_writes}")
