# H944: a write through a rebooted member timed out after a failover

**Status: fixed.** A check of clients' records against the promises found it.

**How it showed.** A member forwarded a write just after its reboot, and the leader failed. The next leader committed the write within 2 s, but the client was told `request timed out` after 13 s.

**Cause.** The member searches the log for such a write, from the last commit that it knew when it sent it. Its own log knew of none yet, and the beginning of the log had been trimmed.

**Fix.** It also goes by the last commit that the same leader has named to it, whether or not it has that entry. That covers a wiped member, and one that is far behind.

**Cost.** None.

**Test.** [`a_write_through_a_member_that_has_just_started_survives_a_failover`](../../crates/sim/scripts/calls/a_write_through_a_member_that_has_just_started_survives_a_failover).
