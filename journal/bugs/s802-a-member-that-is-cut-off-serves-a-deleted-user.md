# S802: a member that is cut off serves a deleted user

**Status: open.** The fix of [S46](s46-a-removed-member-serves-a-deleted-user.md) leaves it, as its author noted.

**How it shows.** n3 is paused while a user is deleted, and runs again once the others are down. That user can still read n3's keys, with
serializable reads.

**Cause.** A serializable read is checked against the member's own state, which lacks the deletion.

**Lead.** With authentication on, refuse serializable reads soon after the leader falls silent. That has not been tried. It would end such
reads in every outage.

**Test,** expected to fail: [`s802_a_member_that_is_cut_off_serves_a_deleted_user`](../../bug-tests/open/s802_a_member_that_is_cut_off_serves_a_deleted_user.py).
