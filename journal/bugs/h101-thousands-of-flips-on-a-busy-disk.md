# H101: thousands of flipped bits on a busy disk still keep a node from voting for over 30 s

**Status: open.** This is what is left of [H93](h93-each-flipped-bit-cost-its-own-syncs.md). The audit's `long-log-flips` showed it.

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

**What could be done.** A repair in place needs two reads and a write for each hole, so it can become about twice as quick at best, and twice the flips would bring the bug back.
A segment with many holes could be fetched whole into a new file. That was not built. The old file would have to stay until the new one had outlasted `--fsync-window`, and both would have to be
searched meanwhile. The whole log would still have to be read, since the node cannot vote while its scrubber keeps finding more.

**Test,** expected to fail: [`h101_scattered_flips_on_a_slow_disk`](../../crates/sim/open-bugs/h101_scattered_flips_on_a_slow_disk).
