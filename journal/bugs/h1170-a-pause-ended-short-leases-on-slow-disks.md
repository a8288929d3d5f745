# H1170: a pause ended renewed leases of 2 s on slow disks

**Status: fixed.** The fix of [H946](h946-a-lease-ends-late-on-slow-disks.md) caused it, and a test of that fix found it. No release has it.

**How it showed.** Syncs took 200 ms, and a lone member was paused five times for 4 s. Twelve leases of 2 s ended, although their holders kept renewing them.

**Cause.** The allowance for slow syncs could always reach an election timeout. With a tick and the slack, a stall then counted for 2 s.

**Fix.** The allowance is at most an eighth of what any lease has left beyond two election timeouts. So the shortest lease has none.

**Cost.** On slow disks the clock again loses time while any lease is near its end ([H1068](h1068-a-lease-ends-late-on-very-slow-disks.md)).

**Test.** `a_stall_takes_no_more_from_the_shortest_lease_because_syncs_are_slow`.
