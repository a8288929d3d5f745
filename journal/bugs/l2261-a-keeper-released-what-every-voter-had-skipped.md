# L2261: a keeper released what every voter had skipped

**Status: fixed.** A draft of the script for [H2260](h2260-voters-asked-each-other-for-what-only-a-keeper-had.md) found it, at 5d6fa5e9. Release 0.3 has the same rule.

**How it showed.** In a blackout every voter dropped more than 8 I/O units of commits, which is 8 MiB in a real node. Only a keeper had them, and to fetch them took over 7 s.
The cluster elected a leader, and then reported a certain loss of acknowledged writes. The keeper's disk had kept every one.

**Cause.** Two rules met. A voter skips a long gap, and after 5 s without a leader it votes and acknowledges without it (R9). A leader tells keepers to release what has aged on a majority (R16),
and took those acknowledgements for copies. The model has no voter that skips beside a keeper, and the long runs had not met it.

**Fix.** The leader moves the point of release only while its own log has no hole, and has had none for W and an election timeout since the last fill was synced. Its own log must have aged that far too, which covers a restart in that time.
`crates/model/src/releases.rs` searches that rule, and loses the entry without any one of its four parts. The first fix counted from when the fill was queued, so a sync of 2 s outlasted the wait. A second reader found that. No format changes. A leader of release 0.3 still has the old rule.

| Other fix | Why not |
|---|---|
| Count only voters that say that they have their history | A cold state also says no. Keepers would hold their entries for longer after every rack outage |
| Skip nothing that only a keeper holds | It must be right on each path to a target, where the leader's rule is in one place |

**Cost.** Keepers release nothing while the leader fetches old log, and for 3 s after any repair of its log. A leader that lacks log hands over to a voter that has it.
If no voter has, a keeper can fill up, since it holds at most 32,768 batches. With three voters that had each missed 200 MB, a `--recovery-budget` of 1 MB/s and 800 writes a second, that took 70 to 80 s.
It then neither stands in nor is a backstop, until the leader has its log. Only holes in what the keeper still has need to count, but the leader is not told where that begins.

**What is left.** At the release, the leader may be the only voter with a copy, until the others have fetched theirs. If its disk is destroyed just then, the loss is reported. The fix of [L2451](l2451-keepers-released-what-only-the-leader-had.md) has since ended that, and most of the cost.

**Test.** The script `l2261_a_keeper_releases_nothing_that_every_voter_has_skipped`, and the planted bug `skipped-entries-are-released`. A unit test and `a-fill-ages-before-its-sync` guard the wait after a repair, and only the model that after a restart. The audit's `backstops-fetched-slowly` loses the writes on real processes without the fix.
