# H9: a leader that can commit nothing keeps its place

**Status: open.**

**How it shows.** One follower's disk is full, and the leader loses its links to two others. Three healthy nodes reach each
other, and no write is taken.

**Cause.** The leader still hears a majority, so `heartbeat` in `leader/mod.rs` does not resign. The follower that hears it
denies every pre-vote.

**What was tried.** Transfer the leadership when commits stall while voters are silent. Resigning is not enough. A trial of that
made the reproduction pass. It was not tested further, or kept.

**Test,** expected to fail:
[`h09_a_leader_that_cannot_commit_keeps_its_place`](../../crates/sim/open-bugs/h09_a_leader_that_cannot_commit_keeps_its_place).
