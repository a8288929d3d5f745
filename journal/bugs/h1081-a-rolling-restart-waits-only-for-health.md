# H1081: a rolling restart that waits only for `/health` can stop writes

**Status: open.** It is what the fix of [H160](h160-a-clean-stop-cuts-off-slow-writes.md) left, and was found with that.

**How it shows.** Three members are rebooted in turn, and each has more to fetch than its budget allows in that time. The next is stopped once `/health` passes, as scripts for etcd do.
After the last stop nobody can be elected, and calls fail until it is back or a repair ends. Nothing is lost. One such member is not enough to show it: the leader hands over, and the member that is being repaired acknowledges.

**For an operator.** Writes can stop in a rolling restart that waits only for `/health`.
What helps: Wait for `/readyz`.

**Cause.** `/health` makes a linearizable read, and a member that may not vote yet forwards that.

**Why it is not fixed.** `/health` could fail until the member counts. But 0.2's manual says that it passes while a read works there. Load balancers would drop members that serve, and a
liveness probe on it, as etcd's older manifests have, would restart a member until its repair never ended.

**Lead.** A leader that is told to stop knows whether any follower could be elected. It could wait for one, up to the time that a supervisor allows.

**Tried.** That change to `/health`. The test passed, because the restart stopped at the first member under repair. That member failed `/health` for all of the 10 s that it was asked, so the change was not kept.

**Test,** expected to fail: [`h1081_a_rolling_restart_waits_only_for_health`](../../bug-tests/open/h1081_a_rolling_restart_waits_only_for_health.py).
