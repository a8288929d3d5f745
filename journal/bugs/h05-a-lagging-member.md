# H5: a member that lagged held up writes

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A healthy member was far behind when two others failed, and nothing committed for 39 s and more. If the log was
trimmed past it, it jumped, and then could not vote until it had all the retained log: about 100 s at full size.

**Cause.** A follower jumped only if the log was trimmed. And whatever a node lacked counted as damage, even if it had never held it.

**Fix.** [R9](../../docs/internals/protocol-history.md#a-member-that-is-far-behind) has the rules and the argument. A follower that is far
behind jumps if commits wait for it. A node notes what it has *skipped*, and serves without that once a checkpoint of its own stands
for it. To get there it fetches a peer's checkpoint, if that is less to fetch. The same holds for a node that returns from a power loss.

At first damage could pass for skipped: see [W39](w39-damage-passed-for-skipped.md).

To jump whenever a follower is far behind would be simpler. But that takes its vote for a while, when nobody needs its acknowledgement.

**Cost.** The metadata, acknowledgements, requests for votes and offers changed format. Until a member has fetched what it skipped, it cannot read
old revisions from there: it forwards such reads, and a watch from there waits or is ended. A leader in that state hands over if it can, and changes no voters.

**What still took time.** A vote waited for one checkpoint ([H60](h60-a-vote-waits-for-a-large-checkpoint.md)). At first it also waited for up to 0.7 GB of log after
that ([H48](h48-a-long-log-after-the-checkpoint.md)). A node that was wiped, or cannot tell where its log ended, fetches everything first, as before.

**Tests.** [`a_lagging_member_holds_up_no_write`](../../crates/sim/scripts/catching_up/a_lagging_member_holds_up_no_write),
[`a_member_that_jumped_votes`](../../crates/sim/scripts/catching_up/a_member_that_jumped_votes) and
[`a_member_that_was_switched_off_votes`](../../crates/sim/scripts/catching_up/a_member_that_was_switched_off_votes). For the limits of the rule,
[`damage_before_a_checkpoint_is_not_skipped`](../../crates/sim/scripts/catching_up/damage_before_a_checkpoint_is_not_skipped) and
[`a_skipped_entry_that_is_lost_is_reported`](../../crates/sim/scripts/catching_up/a_skipped_entry_that_is_lost_is_reported).
The two programs that first showed it on real processes took a write after 8 s and 18 s, and are deleted because they depend on timing.
The model has no checkpoints, so the simulator alone checks this. Most of its seeds lower the bar for "far", and hold up the fetch of what was skipped.
