# H2520: a slow third voter stopped all writes

**Status: fixed.** A test of real processes found it in release 0.4, and 0.3 has it too.

**How it showed.** Two of five voters were down, and the load exceeded what a third's disk could write. No write was acknowledged for 40 s or more. The story of [H2064](h2064-a-full-follower-let-the-backlog-grow.md) did the same. Nothing was lost.

**Cause.** The uncommitted log and the leader's queue were bounded only in bytes. Each write was committed after its call had timed out.

**Fix.** The log may reach only about 2 s of their work beyond what a majority hold. A queue that stays too long is cut short with `too many requests`. See [the decision](../a-backlog-in-seconds.md), which also has the costs.

**Tests.** [`a_slow_third_voter_slows_writes_and_does_not_stop_them`](../../crates/sim/scripts/away/a_slow_third_voter_slows_writes_and_does_not_stop_them), and the planted bugs `backlog-outgrows-a-slow-voter` and `overload-is-never-refused`.
