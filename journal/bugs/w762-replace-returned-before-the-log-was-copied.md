# W762: `replace` returned before the older log was copied

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** `caulk replace` said "Replaced" while the new member lacked 26 of 30 MB of log. A script would have gone on to the next
member.

**Cause.** A member votes once it has the state, and fetches the older log afterwards. The command asked only the leader.

**Fix.** At its end it waits until the new member itself says that it counts and lacks nothing. So does a fleet's move.

**Cost.** It lasts as long as the copy does, and must reach the new member's client URL. If it cannot, it fails after `--timeout`, and says
that the members have been changed.

**Test.** `replace_returns_only_once_the_new_member_has_the_older_log` in [members.rs](../../crates/lab/tests/operator/members.rs).
