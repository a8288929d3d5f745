# H645: a deposed leader with a frozen disk said that it leads

**Status: fixed.** A test of the monitoring on real processes found it.

**How it showed.** For all of 24 s, Status named it as the leader with no error, and `etcd_server_is_leader` was 1. Another member led.

**Cause.** A node that is stuck in a step shows its last status, and only its state was corrected.

**Fix.** After 3 s in one step it shows itself as a follower that knows no leader.

**Cost.** A leader that is writing a huge batch for that long says the same, although it may keep its place.

**Test.** `a_leader_that_is_stuck_does_not_say_that_it_leads` in `crates/server/src/api/tests.rs`.
