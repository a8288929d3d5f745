# S46: a removed member served a deleted user

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** A member was removed and left running, and a user was deleted. Within about a second the member refused everybody. But after 16 more
removals it served that user again: serializable reads, watches and hashes, of the keys that it had at its removal.

The first fix held a removal for each peer, until that peer welcomed the node. Two tests broke that. Peers that came back on empty disks, with their old flags, welcomed the node,
and it served the user again. And a member that was added again while a peer was down said "removed" whenever it had no leader, and refused serializable reads.

**Cause.** A removed member knows it only from its peers' refusals, and went by the latest. Peers remember 16 removals, and then refuse it as a stranger.

**Fix.** Once any peer has said that the node was removed, that holds until the node has a leader. A node that knows that it was added again ignores a peer whose
log ends before its own commit, by term and then index. (By the index alone, as a test of the fixes showed, it ignored peers whose log a forced recovery had shortened.) A node that is restarted serves nothing until it has
caught up with a leader, which a removed one never does.

**Cost.** The refusal has a new field, and the status has `last_term` and `commit_term`. A member that is added again says "removed" until it hears a leader. A member that is cut off cannot know that it was removed, and like [any that is cut off](../../docs/operating/users.md#when-a-change-takes-effect)
it shows its old keys by its old permissions.

One case that is left is open, as [S802](s802-a-member-that-is-cut-off-serves-a-deleted-user.md).

**Test.** [`s46_a_removed_member_serves_a_deleted_user`](../../bug-tests/fixed/s46_a_removed_member_serves_a_deleted_user.py), and
`a_removal_outlasts_whatever_the_peer_says_next_and_ends_with_a_leader` in `crates/server/src/peer/tests.rs`, and the tests in `peer/removal.rs`.
