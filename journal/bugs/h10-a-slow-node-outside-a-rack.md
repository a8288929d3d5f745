# H10: a slow node outside a rack kept it from its permits

**Status: fixed.** Found by the simulator, in the review of bbff0a6.

**How it showed.** Three healthy members shared a labelled rack. With a slow leader outside it, writes never resumed. With a slow
voter, they stopped for up to 57 s. With a slow follower, each commit took longer than clients wait.

**Cause.** Signs of life were taken for progress.

- The rack's 10 s of patience began again with each campaign, each leader, and each late acknowledgement.
- A slow leader's attempt to make way lapsed inside its own sync.
- A node that granted every pre-vote and failed every real one kept the other three from asking for permits.
- A leader that had stopped committing still had its followers drop the permits that they had just given to a candidate.

**Fix.** Each node has one clock of how long it has waited for a commit, which only a commit stops (`context/commit_wait.rs`). The
rack's 10 s run on that clock. They are waived if an outsider has been heard while a commit was overdue, since the switch then works.
That one rule replaces the leader's and the candidate's, and their exceptions for learners and surveys. No permit is dropped while a
commit is overdue. A transfer does not count the leader's own syncs. After one vote has failed, the next may ask for permits.

**Cost.** For 10 s after such a stall, a rack whose switch died took permits at once. That was [H61](h61-an-earlier-stall-hurried-a-rack.md), and is mended.

**Tests.** Scripts `racks/a_rack_replaces_a_slow_leader_outside_it`, `racks/a_rack_does_not_wait_for_a_slow_voter` and
`racks/a_rack_does_not_wait_for_a_slow_follower`, and `caulk-lab sim --climate unruly`.
