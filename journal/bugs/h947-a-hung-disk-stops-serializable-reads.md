# H947: a member whose disk hangs refuses serializable reads

**Status: open.** A test of the clients found it.

**How it shows.** Such a read needs no leader, yet it times out, or the member answers "no leader".

**For an operator.** A member whose disk hangs refuses even serializable reads.
What helps: Ask another member.

**Cause.** The node's thread both syncs the log and serves reads.

**Why it is left.** The standby thread could be lent the state during each sync. That was not built, since it is worse than the bug. A hung member applies nothing, so it would serve a deleted user for as long as
it hung, in a cluster that is otherwise well ([S802](s802-a-member-that-is-cut-off-serves-a-deleted-user.md)). And clients that now get an error, and go to another member, would read frozen values with no sign of that.

**Test.** [`h947_a_hung_disk_stops_serializable_reads`](../../bug-tests/open/h947_a_hung_disk_stops_serializable_reads.py).
