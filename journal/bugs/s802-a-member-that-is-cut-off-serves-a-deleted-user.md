# S802: a member that is cut off serves a deleted user

**Status: open.** The fix of [S46](s46-a-removed-member-serves-a-deleted-user.md) leaves it, as its author noted.

**How it shows.** n3 is paused while a user is deleted, and runs again once the others are down. That user can still read n3's keys, with
serializable reads.

**For an operator.** A member that is cut off serves serializable reads by old permissions.
What helps: Stop such a member.

**Cause.** A serializable read is checked against the member's own state, which lacks the deletion.

**Why no fix can exist.** Take the same story without the deletion. n3 has the same disk, memory and messages in both, so it answers alike. In the second it must answer,
since a serializable read needs no leader. The user sees only what it was allowed to read before, and nothing that was written after its deletion.

| Option | Against |
|---|---|
| Refuse such reads some time after the leader falls silent | It ends them for every user in every longer outage, which breaks that promise, and only shortens the case |
| Answer a revocation only once every member has it | No user could be shut out while a member is down |

**Tried.** The first, after 3 s. The test passed. But with two of three members down for 5 s, the third refused root's serializable read, which it answers today.

**Test,** expected to fail: [`s802_a_member_that_is_cut_off_serves_a_deleted_user`](../../bug-tests/open/s802_a_member_that_is_cut_off_serves_a_deleted_user.py).
