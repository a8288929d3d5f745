# H26: a member never caught up if the log was trimmed faster than it fetched

**Status: fixed.** Found by the simulator, in the review of bbff0a6.

**How it showed.** In a harsh seed of the simulator, a slow member began again from a newer checkpoint for as long as the load
lasted. The other four took writes.

**Cause.** Its peers keep at most `--pin-bytes` of trimmed log for it: 1 GiB by default, and 8 KiB in that seed. Nothing tied the pace of writes to its own.

**Fix.** Once trimming has made a member begin again, it tells the leader how fast the log may grow, and the leader spaces its batches
out ([R9](../../docs/internals/protocol-history.md#a-member-that-trimming-overtakes)). The first attempt is left to fail, so that no cluster is slowed whose member would
have caught up anyway.

**Cost.** A member that stays slower than the load holds writes to about its own pace, for as long as it runs. The leader logs that, and stopping the
member ends it. A write may wait for 1.5 election timeouts, and then goes ahead ([H56](h56-the-brake-failed-writes.md)). A member that takes in under 2 MiB a second is not waited for, and so
still does not catch up under a heavier load: that would be to stop the cluster for one member. There is a new message between peers.

**Tests.** [`the_log_is_trimmed_faster_than_a_member_fetches`](../../crates/sim/scripts/catching_up/the_log_is_trimmed_faster_than_a_member_fetches).
The simulator's check that a transfer outruns trimming now runs whatever the sizes of pins and I/O units.
