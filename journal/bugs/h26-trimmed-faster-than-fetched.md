# H26: a member may never catch up if the log is trimmed faster than it fetches

**Status: open.** Found by the simulator, in the review of bbff0a6.

**How it showed.** In a harsh seed of the simulator, a slow member began again from a newer checkpoint for as long as the load
lasted. The other four took writes.

**Cause.** Its peers keep at most `--pin-bytes` of trimmed log for it: 1 GiB by default, and 8 KiB in that seed. Nothing tied the pace of writes to its own.

**What is fixed.** Once trimming has made a member begin again, it tells the leader how fast the log may grow, and the leader spaces its batches
out ([R9](../../docs/internals/protocol-history.md#a-member-that-trimming-overtakes)). The first attempt is left to fail, so that no cluster is slowed whose member would
have caught up anyway.

**Cost.** A member that stays slower than the load holds writes to about its own pace, for as long as it runs. The leader logs that, and stopping the
member ends it. A write may wait for 1.5 election timeouts, and then goes ahead ([H56](h56-the-brake-failed-writes.md)). There is a new message between peers.

**What is left.** The leader does not wait for a member that takes in under 2 MiB a second, nor slow clients who keep over 256 KiB under way
([H65](h65-the-brake-filled-the-room.md)). Either would make writes fail for one member's sake. If such a member is slower than the load, it catches up only when the load falls.
A larger `--pin-bytes` helps one that can fetch faster than the clients write, and only needs time for the checkpoint.

**At a node's share of a full machine it does not happen,** now that [no loading goes ahead of the budget](../a-follower-returns.md). The load leaves it twice what the log grows by. Real nodes kept 200 MB of log,
with pins of 100 MB, under 4.4 MB/s of writes. A wiped member with a budget of 20 MB/s served after 8 s, and had the whole log after 30 s. One that had missed 330 MB was back after 31 s. The leader slowed nobody.

**Why the rest cannot be fixed.** A member must take in every new entry, so one that is slower than the load gains ground only if writes are held to its pace. A server's clients
do not all wait, so the rest would be refused, while four healthy members could take them. Promise 5 goes first.

**Tests.** [`the_log_is_trimmed_faster_than_a_member_fetches`](../../crates/sim/scripts/catching_up/the_log_is_trimmed_faster_than_a_member_fetches).
The simulator's check that a transfer outruns trimming now runs whatever the sizes of pins and I/O units. [`a_fetch_outruns_trimming_at_a_nodes_usual_share`](../../crates/sim/scripts/catching_up/a_fetch_outruns_trimming_at_a_nodes_usual_share) has the usual share. Expected to fail:
[`h26_a_very_slow_member_never_catches_up`](../../crates/sim/open-bugs/h26_a_very_slow_member_never_catches_up).
Its member can fetch a quarter of what the clients write. But a trace shows that it fails sooner than that: its round trip is over 2 s, and its survey never ends. We did not find out why.
