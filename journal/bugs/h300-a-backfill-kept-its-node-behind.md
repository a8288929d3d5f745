# H300: fetching the older log kept a member from catching up

**Status: fixed.** Found on real nodes, in [the check of H26](h26-trimmed-faster-than-fetched.md) at a node's usual share of the disk.

**How it showed.** At 22 MB/s and 8,000 writes a second, a wiped member voted after 13 s. It then stayed 6 s behind the leader for a minute, and so did not count in any commit. One that had been away stayed 20 s behind for 80 s.

**Cause.** It began at once to fetch the log before its checkpoint. Clients are counted for three quarters of the budget at most, so that always got 5 MB/s, and its fill as much again. What was left just carried the new writes.

**Fix.** That fetching pauses while the leader's commit is over an I/O unit beyond the node's log.

**Cost.** The older log lacks this copy for longer. A member that never catches up goes on after a minute. At first that minute was counted from the backfill's beginning, and one that fell behind again later stayed behind for 90 s.
It now counts from each fall. Only the first form was run on real nodes.

**Test.** [`a_backfill_waits_for_the_newest_entries`](../../crates/sim/scripts/catching_up/a_backfill_waits_for_the_newest_entries).
