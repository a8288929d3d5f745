# S46: a removed member served a deleted user

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** A member was removed and left running, and a user was deleted. Within about a second the member refused everybody. But after 16 more
removals it served that user again: serializable reads, watches and hashes, of the keys that it had at its removal.

**Cause.** A removed member knows it only from its peers' refusals, and went by the latest. Peers remember 16 removals, and then refuse it as a stranger.

**Fix.** Once a peer has said that the node was removed, that holds until the same peer welcomes it. A node that is restarted serves nothing until it has
caught up with a leader, which a removed one never does.

**Cost.** None. A member that is cut off cannot know that it was removed, and like [any that is cut off](../../docs/operating/users.md#when-a-change-takes-effect)
it shows its old keys by its old permissions.

**Test.** [`s46_a_removed_member_serves_a_deleted_user`](../../bug-tests/fixed/s46_a_removed_member_serves_a_deleted_user.py), and
`a_removal_holds_until_the_peer_welcomes_this_node` in `crates/server/src/peer/state.rs`.
