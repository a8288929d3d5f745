# H101: thousands of flipped bits on a busy disk still keep a node from voting for over 30 s

**Status: open.** This is what is left of [H93](h93-each-flipped-bit-cost-its-own-syncs.md). The audit's `long-log-flips` showed it.

**How it shows.** Three nodes lose power, and one returns with 3,000 flipped bits in 500 MB of log. On a machine that was twice overloaded, it was whole after 35 s, where it had taken 58 s. No write is taken meanwhile. Nothing is lost.

**Cause.** Promise 4 bars it from voting until all that it has found is repaired, and each batch of holes costs several syncs.

**Lead,** not tried. A segment with many holes could be fetched whole into a new file, which takes two syncs and no journal.

**Test,** expected to fail: [`h101_scattered_flips_on_a_slow_disk`](../../crates/sim/open-bugs/h101_scattered_flips_on_a_slow_disk).
