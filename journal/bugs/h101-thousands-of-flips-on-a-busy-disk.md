# H101: thousands of flipped bits on a busy disk kept a node from voting for over 30 s

**Status: fixed.** This was left of [H93](h93-each-flipped-bit-cost-its-own-syncs.md). The audit's `long-log-flips` showed it.

**How it shows.** Three nodes lose power, and one returns with 3,000 flipped bits in 500 MB of log. On a machine that was twice overloaded, it was whole after 35 s, where it had taken 58 s. No write is taken meanwhile. Nothing is lost.

**Cause.** Promise 4 bars it from voting until all that it has found is repaired, and the node's one thread makes about seven calls to the disk for each hole, one after another. Syncs are the smaller part.
In one run on a machine that was almost four times overloaded, 557 holes in 123 MB took 10.4 s, and the thread waited 7.9 s of that for the disk:

| | Calls | Seconds |
|---|---|---|
| Reading the blocks at the ends of each hole: once to see that they can be read, and once to rewrite them | 1,755 | 2.9 |
| Syncs of the metadata, the repair journal and the log | 462 | 1.8 |
| Reading again what the scrubber suspects | 687 | 1.6 |
| Writes | 871 | 1.5 |

**Tried, and not kept.** A build read each end block only once, and read suspects in pieces of 2 MiB in place of 256 KiB. The thread's reads fell from 2,460 to 1,230, and the repair took 12.6 s, beside 14.7 s
in one run of each at the same time. That is far from enough, and a block would be rewritten from an older reading of it.

**Fix.**

- The scrubber names the entries that looked wrong, and the node's thread reads only those again, in one call each. It used to read again all that lay between them.
- While the node cannot vote anyway, one report takes in up to 128 of them, from up to 32 MiB of log or a sixteenth of it. Each report costs a save, and used to cover 8 MiB.
- Replies that arrive together share the journal's syncs, in whatever order. The thread used to flush before it looked at each hole.
- One read shows that both ends of a hole can be read, and gives the bytes to rewrite them with. Any write to a block drops that reading. Without this, the others gained no time on real processes.
- Among many holes, a request spans gaps even where the I/O unit is small. That changes nothing at the usual sizes, but the simulator's test had lacked it.

Five real nodes, with 410 MB of entries of 20 kB. Three lose power, and one returns with 3,000 flips, which make 2,400 holes. Each of its calls to the disk takes 1 ms longer. One run each, at the same time, on a
machine with a load of 200:

| | Whole and verified, s | First write, s | Read, MB | Syncs |
|---|---|---|---|---|
| Before | 17.4 | 6.6 | 983 | 1,271 |
| After | 13.2 | 4.8 | 698 | 1,072 |

That is a quarter less. The simulator's test, where a sync takes 100 ms, gains more. The audit's case was not run again.

**Not built.** A segment with many holes could be fetched whole into a new file, but both files would have to be searched until the new one had outlasted `--fsync-window`. The scrubber could pause while an election waits,
so that the node would vote as soon as what it had found was repaired. That would bound the time, but only by looking away from damage that it has reason to expect, against the sense of promise 4.

**What is left.** The time still grows with the damage, and with the log that has to be read: at a node's share of a full machine, 500 MB alone take 25 s. The 30 s of promise 5 begin once the node is healthy.

[Rosters](../rosters.md#what-it-costs) then took part of the gain back, where the leader is lost too. Votes age only after the repair, so the script's node serves after 25.5 s, and the first write comes after 31 s.

**The second fix.** A trace of that script showed 250 syncs, of which 64 are the least that its segments need. Most of the rest saved the metadata, three for each report of damage. Half of those reports came from the replay,
which stopped at each damaged entry in turn.

| Each on top of the last. Simulated seconds | Whole | Elected |
|---|---|---|
| Before | 25.5 | The first write came after 31 |
| Once 16 holes are found, a node that may not vote replays nothing until the scrubber has read the log. A reader's bout costs one save, and not one for each I/O unit | 21.1 | 24.4 |
| With no leader, a report may name 32 I/O units of suspects in place of 8. It is still 128 entries at most | 18.3 | 21.4 |

The node's state is loaded later for it. Saving the damage to one copy of the metadata would spare another 3 s, but a torn write could then make the node forget it ([W75](w75-found-damage-was-forgotten.md)).

The audit's `long-log-flips` then held in one run, on a machine with a load of over 200, and writes resumed after 5.6 s. It was not run just before the fix, so that is no measure of the gain.

**Tests.** The script [`scattered_flips_and_a_lost_leader`](../../crates/sim/scripts/regressions/scattered_flips_and_a_lost_leader). The script [`scattered_flips_on_a_slow_disk`](../../crates/sim/scripts/regressions/scattered_flips_on_a_slow_disk), and `holes_that_are_filled_out_of_order_cost_no_neighbour` in `crates/storage/src/tests/many_holes.rs`.
