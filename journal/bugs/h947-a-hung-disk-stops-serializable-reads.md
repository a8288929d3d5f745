# H947: a member whose disk hangs refuses serializable reads

**Status: open.** A test of the clients found it.

**How it shows.** Such a read needs no leader, yet it times out, or the member answers "no leader".

**Cause.** The node's thread both syncs the log and serves reads.

**Lead.** Hand the standby thread a copy of the state before each sync, with what decides whether it may be shown. It was not tried.

**Test.** [`h947_a_hung_disk_stops_serializable_reads`](../../bug-tests/open/h947_a_hung_disk_stops_serializable_reads.py).
