# S568: a user with no role holds members

**Status: fixed.** Found by a test of the ports' guards.

**How it shows.** Any user, even one with no permission, can put members under a maintenance hold for years. That
silences their alerts.

**Cause.** A hold is a lease whose id is a hash of a public address. `is_held` goes by the id alone, and any user
may grant any id.

**Fix.** The leader demands the root role for granting, renewing or revoking the id of a hold of any member or keeper (`changes_a_hold`).

**What remains.** The ids follow from addresses, so the leader cannot know those of a member that has not been added. `caulk fleet status`
shows such a hold, and `release` ends it. A reserved range of ids would close that, but commands and nodes of 0.2 would not see holds in it,
during the very upgrade that needs them.

The rest is open, as [S800](s800-any-user-holds-a-member-that-is-yet-to-be-added.md).

**Test.** [`s568_a_user_with_no_role_holds_members.py`](../../bug-tests/fixed/s568_a_user_with_no_role_holds_members.py).
