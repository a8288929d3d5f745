# H26: a member may never catch up if the log is trimmed faster than it fetches

**Status: open.** Found by the simulator, in the review of bbff0a6.

**How it showed.** In a harsh seed of the simulator, a slow member began again from a newer checkpoint for as long as the load
lasted. The other four took writes.

**For an operator.** A member that fetches more slowly than clients write may not catch up until the load falls. The others take writes meanwhile.
What helps: A quicker link or disk, or a larger `--recovery-budget`.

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

**With a large state it still did.** In the simulator, with a state of 290 kB, a log of 230 kB that grew by 10 kB a second, and pins of 120 kB, members that were quick enough began again, and the leader slowed its clients. There were three causes.

- **Pins lapsed** while the member waited for its budget, ten election timeouts after its last request to that peer. It now renews them every three. After 60 without progress it stops, so one whose own disk is full keeps nothing on its peers'.
  A pin still holds one checkpoint, and no more log than `--pin-bytes` or than the disk has free.
- **It went on loading its old checkpoint** after it had jumped past that, which took half of the budget. That loading is now dropped.
- **It fetched the state before the log,** until it heard of a trim. But one trim can free more than a pin holds, while a pinned checkpoint stays. With a leader, a node that has no state now fetches the log first.

| Simulated seconds until it serves | Budget, kB/s | Before | Now |
|---|---|---|---|
| It was away, and so takes new entries as they come. The first two fixes, together | 6 | 82, with the brake | 76 |
| | 10 | 65, with the brake | 46 |
| | 21 | 30 | 23 |
| It was wiped. Only the third fix changed this | 13 | 41, with the brake | 74 |
| | 21 | 27, with the brake | 23 |

Without the renewal, the first row takes 85 s, and at 4 kB/s the member begins again. With it, that takes 3 kB/s, where the pin is used up.
None of those in the table begins again, or slows a client. So a wiped member that is barely quicker than the load takes longer than it did.

**On real nodes at the usual share,** at 98b5f4e9. One of five ran as `caulk-lab node --cap`, with a disk of 22.2 MB/s to itself. Each had a budget of 20 MB/s, and pins of half the log. `caulk-lab bench --rate 8000` called the other four, with 100,000 keys, and trimming went on.
A member that was *away* came back once its log's end had been trimmed. The machine had 32 cores and a load of 110 to 320, and the logs of 2 GB were in memory.

| Log | The member | Votes after, s | Counts in commits after, s |
|---|---|---|---|
| 700 MB | Wiped | 12.7, 14.0 | 93, 72 |
| | Away | 24.8 | 158 |
| 700 MB, with [H300's fix](h300-a-backfill-kept-its-node-behind.md) | Wiped | 15.6 | 60 |
| 2 GB, with that fix | Wiped | About 12, 21.1, 20.8 | Under 30, 68, 83 |
| | Away, with the oldest checkpoint that there can be | 47.8 | **Over 150.** It was 360,000 entries behind at 50 s, and 189,000 at 140 |
| 300 MB | Wiped | 21.9 | **Over 200,** and it was hardly gaining |

So a wiped member votes well within 40 s, and trimming overtook no fetch. `rack-outage --clusters 1 --seed 61 --log-size 600MB --keys 100000` wipes one too, and that voted after 12.4 s.
But the member takes no new entries until it is proven, and is then slow to make up for them. With 300 MB of log more entries carry a copy of what they replace, so the log grew by 6.4 MB/s and not 4.4. That, its fill and reading it back take the whole share.
Both runs that were read back had no wrong answer or lost write. The one with 2 GB had 370,000 refused or unsent calls, at a load of up to 320. We did not trace those.

**Why the rest cannot be fixed.** A member must take in every new entry, so one that is slower than the load gains ground only if writes are held to its pace. A server's clients
do not all wait, so the rest would be refused, while four healthy members could take them. Promise 5 goes first.

**Tests.** [`the_log_is_trimmed_faster_than_a_member_fetches`](../../crates/sim/scripts/catching_up/the_log_is_trimmed_faster_than_a_member_fetches).
The simulator's check that a transfer outruns trimming now runs whatever the sizes of pins and I/O units. [`a_fetch_outruns_trimming_at_a_nodes_usual_share`](../../crates/sim/scripts/catching_up/a_fetch_outruns_trimming_at_a_nodes_usual_share) has the usual share.
`pins_outlast_a_wait_for_the_budget` and `a_large_state_is_fetched_after_its_log` have a large state. Planted bug `pins-are-not-renewed`. Expected to fail:
[`h26_a_very_slow_member_never_catches_up`](../../crates/sim/open-bugs/h26_a_very_slow_member_never_catches_up).
Its member can fetch at most a quarter of what the clients write, and a pin holds less than they write in one round trip.
