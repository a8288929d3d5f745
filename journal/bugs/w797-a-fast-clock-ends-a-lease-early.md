# W797: a leader's fast clock ends a lease early

**Status: open.** It was noted in [the design of leases](../leases.md).

**How it shows.** The clocks run up to a tenth fast or slow, and each member leads in turn. Under a leader whose clock is fast, a lease ends
while its holder still counts on it.

**Cause.** The lease clock advances by the leader's monotonic clock alone, as etcd's leases do. The test is a script of the simulator,
because a node reads that clock without the C library, where libfaketime cannot change it.

**Lead.** Let the lease clock advance no faster than a majority's clocks. That has not been tried, and would not help if most clocks are
fast.

**Test,** expected to fail: [`w797_a_fast_clock_ends_a_lease_early`](../../crates/sim/open-bugs/w797_a_fast_clock_ends_a_lease_early).
