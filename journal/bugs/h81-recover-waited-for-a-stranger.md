# H81: `recover` waited for a node that was no member

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** One of its endpoints was a blank node that was no member. The cluster recovered and took writes, but `caulk recover` returned only after its `--timeout`.

**Cause.** At its end it waits until every node that answered knows a leader and has its state, so that a script's next request succeeds. A node that is no member never does.

**Fix.** It waits only for those that the leader lists as members.

**Cost.** None.

**Test.** `only_members_are_waited_for`, in `crates/server/src/admin/waiting.rs`.
