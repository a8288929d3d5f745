# H641: a member with slow syncs starved its clients

**Status: fixed.** A test of slow disks on real processes found it. Release 0.1 does not have it.

**How it showed.** A follower's syncs took 100 ms, and it was sent 4,000 writes a second. Over 60,000 calls had no answer in 15 s. It used 3% of a processor, and said `serving`.

**Cause.** An address gets one slice of time in each turn of the runtime. A node on a slow disk always has work after a step, so it allowed one turn for each sync.

**Fix.** After a step of 5 ms or more, turns go on until they are quiet, or have taken a third as long as the step. That share is also enough to bring in the standby thread.

**Cost.** While clients have a backlog, the next step is later by up to that third.

**Tests.** `a_member_with_slow_syncs_keeps_up_with_its_clients` in `crates/lab/tests/faults/slowness.rs`, and those of `runtime/arrears.rs`.
