# W59: a member that is far from the leader promises time that a lease does not have

**Status: open.** This is what is left of [W43](w43-a-paused-leader-promises-time-that-is-gone.md), whose fixer noted it.

**How it shows.** The leader's answers always take longer to reach a member than a lease's grace, which is a quarter of `--election-timeout`, or 250 ms.
A lease that is granted or renewed through that member is short by the difference. In the simulator, one of 10 s lasted 9.95 s from the reply if each way took 300 ms,
and 9.65 s if it took 600 ms. With 200 ms, it was whole. A longer election timeout avoids it, and so does a client that counts from its request.

**Cause.** The member refuses an answer that is too old, but allows the next attempt four times as long. Otherwise it could never answer at all.

**Leads,** not tried. The member could answer with a shorter time to live. But that is in whole seconds, leaves nothing of the shortest leases, and would
surprise clients whenever a machine is busy. Or the renewal that it sends again could say how late its answer may be, and the leader keep the lease for that much longer. That
changes what is forwarded, and loosens the bound on when a lease ends.

**Test,** expected to fail:
[`w59_a_far_member_promises_too_long`](../../crates/sim/open-bugs/w59_a_far_member_promises_too_long).
