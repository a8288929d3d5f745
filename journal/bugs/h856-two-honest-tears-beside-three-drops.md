# H856: two honest tears beside three drops need a person

**Status: open.** Found by a reading of the fix of [L852](l852-damaged-ends-corroborated-each-other.md), which caused it.

**How it shows.** In a blackout three disks drop syncs, and the other two tear a write that was never acknowledged. A possible loss is reported.

**For an operator.** A loss that is none is reported if three disks drop syncs in a blackout, and the other two both tear their last write.
What helps: `caulk recover`.

**Why it stays.** Those are the bytes of L852, where the write had been acknowledged. To go on here is to lose that one in silence.

**Test,** expected to fail: [`h856_two_honest_tears_beside_three_drops`](../../crates/sim/open-bugs/h856_two_honest_tears_beside_three_drops).
