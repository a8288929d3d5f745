# H60: a vote waited for a whole checkpoint, however large

**Status: fixed.** Found by a review of the fix of H48.

**How it showed.** This is what was left of [H48](h48-a-long-log-after-the-checkpoint.md). A member that was long away was needed for an election, and the state was
large. It voted only once it had fetched a checkpoint. By reckoning, that passes 30 s at a state of 80 MB where a node gets 20 MB/s, and at over 3 GB with the whole of the default
budget. Nothing was lost.

**Cause.** A node with no way to rebuild its state counted as damaged, although an election compares only where logs end.

**Fix.** A node that has had no leader for 5 s serves without the state, if all that it lacks is commits that it has never held, and checkpoints that it has never had. It
first fetches whatever else it lacks. If it has the best log it leads, and hands over to a node that has the state. The metadata says beyond which place the disk has had no checkpoint,
so one that is damaged never passes for one that is being fetched. If nobody can supply what it lacks, it stops serving, and a loss is reported as before.
[R9](../../docs/internals/protocol-history.md#a-member-that-is-far-behind) has the rule.

**Cost.** The metadata changed format. Until that member has the state, the cluster runs on two copies of it, as it already did if the leader had stayed. Its reads go to the leader.
A member that is far behind and also damaged is still repaired first, and a new leader must still load its own state ([H83](h83-a-leader-waited-for-the-budget.md)).

**Tests.** Scripts [`a_vote_waits_for_no_checkpoint`](../../crates/sim/scripts/catching_up/a_vote_waits_for_no_checkpoint), `a_member_without_the_state_hands_on_its_log` and
`a_member_without_the_state_hides_no_loss`, and `a_node_that_is_only_behind_votes_once_it_has_what_may_not_be_committed` in `repair/tests.rs`. Planted bugs `a-tail-is-excused`, `damage-is-excused` and
`a-lost-checkpoint-is-excused`. The simulator's check of repairs now lets a node that has long had no leader serve without commits that were never ruined on its disk. With the 5 s set to zero, so that the rule
applies often, 3,400 seeds of the five climates (139,000 crashes) showed no violation and no needless refusal.
