# H48: a vote waited for all the log after the newest checkpoint

**Status: fixed.** The audit showed it. Who noticed it first was not recorded.

**How it showed.** This was left of [H5](h05-a-lagging-member.md). A member that had jumped, or returned from a long power cut, was needed
for an election. It voted once it had a checkpoint and the log after it. In `lagging-member-trimmed`, which has a budget of 3 MB/s and a state
of 3 MB, three healthy nodes took no write for 57 s. Nothing was lost.

**Cause.** In that run the member fetched 133 MB at the budget's full rate, and little of it twice. There were four reasons.

- Checkpoints are put off until 600 MB have been written, or three tenths of `--retain-bytes`. That is 41 MB here.
- They also get only 12% of a budget that is used up. The peers' newest was three times as old as it should have been.
- A member took on one checkpoint at a time, and after a jump it fetches the log first. So it never looked at a newer one, which its peers had two seconds later.
- If an older checkpoint or the empty state could rebuild its state, it read the new one back at that low priority, behind its own fetches of log that
  the checkpoint made needless. With only the first three fixed, that took 9 of the 25 s that were left.

**Fix.** A member that has no leader, and has skipped much of the log after its checkpoint, says so. Peers that have no leader either write a checkpoint
of their state at once, with the priority of work for a quorum. The member changes to it, fetches nothing that it makes needless, and reads it back as
urgently. [R9](../../docs/internals/protocol-history.md#a-member-that-is-far-behind) has the rule. What a node needs in order to vote has not changed. The audit's wait was 13 to 15 s in three runs.

**Cost.** There is a new message between peers. In such an outage each peer writes one more checkpoint. It is not at a checkpoint point, so
only peers that had applied as much have the same bytes, until the next point. The one before it is kept as usual. A vote still waited for one
checkpoint, and for a peer that had loaded its state, which was [H60](h60-a-vote-waits-for-a-large-checkpoint.md).

**Tests.** [`a_checkpoint_is_written_for_a_needed_member`](../../crates/sim/scripts/catching_up/a_checkpoint_is_written_for_a_needed_member),
[`a_needed_member_changes_to_a_newer_checkpoint`](../../crates/sim/scripts/catching_up/a_needed_member_changes_to_a_newer_checkpoint), and
`a_node_that_an_election_waits_for_asks_only_for_what_its_vote_needs` in `repair/tests.rs`.
