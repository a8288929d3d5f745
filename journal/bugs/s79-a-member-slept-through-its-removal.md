# S79: a member that slept through its removal and 16 more served a deleted user

**Status: fixed.** Found by a test of the fix of [S46](s46-a-removed-member-serves-a-deleted-user.md).

**How it showed.** A member was paused. It was removed, a user was deleted, and 16 more members came and went. Once it ran again it reached its peers, and yet answered that user's serializable reads.

**Cause.** Its peers had forgotten the removal, and refused it as a stranger. So does a peer that has missed its addition, so that refusal was not believed.

**Fix.** That refusal now says where the peer's log ends. A node that its own log lists takes it for a removal if that is beyond its own commit.

**Cost.** The refusal has a new field.

**Test.** `a_peer_that_is_ahead_and_has_no_such_member_has_forgotten_its_removal`.
