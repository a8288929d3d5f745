# W797: a leader's fast clock ends a lease early

**Status: fixed.** It was noted in [the design of leases](../leases.md).

**How it shows.** The clocks run up to a tenth fast or slow, and each member leads in turn. Under a leader whose clock is fast, a lease ends
while its holder still counts on it.

**Cause.** The lease clock advances by the leader's monotonic clock alone, as etcd's leases do. The test is a script of the simulator,
because a node reads that clock without the C library, where libfaketime cannot change it.

**Fix.** From format version 3, while there are leases, the leader asks each member for its clock twice in an election timeout. The round trip bounds the
difference from both sides, so only a proven gain counts, and no delay does. The lease clock stands still for as long as the leader's has gained on the slowest.

| Other ways, not built | Against |
|---|---|
| Keep pace with a majority | Three fast clocks of five would still end leases early. An early end can give a lock two holders, and a late one cannot |
| Add a tenth to every lease | Every lease of an hour would end six minutes late |
| Have members send their clocks unasked | A queue that grows would look like a slow clock |

**Cost.** Four small messages a second for each member. One member's slow clock makes leases late, by up to a third. Its restart can add a second, once.
If every clock that answers is fast, no machine can tell, so that is now among [the assumptions](../../docs/operating/limits.md).

**Tests.** Script `leases/a_fast_clock_ends_no_lease_early`, and those in `node/src/log/clocks.rs`.
