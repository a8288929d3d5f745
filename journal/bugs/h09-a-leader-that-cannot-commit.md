# H9: a leader that could commit nothing kept its place

**Status: fixed.** Found by the simulator, in the review of bbff0a6.

**How it showed.** One follower's disk was full, and the leader lost its links to two others. Three healthy nodes reached each
other, and no write was taken.

**Cause.** Raft judges a leader by its heartbeats. This one still heard a majority, so it did not resign, and the follower that heard
it denied every pre-vote.

**Fix.** Each append says how long its leader has been waiting for a commit. After three election timeouts and 2 W, followers ask for
pre-votes and grant them, and go on following meanwhile ([R14](../../docs/internals/protocol-members.md#a-leader-that-commits-nothing-is-replaced)).
A leader that resigned, or transferred its place, could not know whether another would do better. If none can commit, the old one
still serves reads, which a new one could not. The pre-vote asks just that question. A leader that refuses writes because too few of those whom it
hears have room counts as waiting too.

**Cost.** Appends changed format. Writes stop for 7 s before the search for another leader begins.

**Tests.** Scripts `away/a_leader_that_cannot_commit_is_replaced`, `away/a_leader_that_finds_too_little_room_is_replaced` and
`away/a_stuck_leader_that_nobody_can_replace_serves_reads`, and
`caulk-lab sim --climate unruly`.
