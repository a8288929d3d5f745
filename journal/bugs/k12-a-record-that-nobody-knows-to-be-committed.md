# K12: `recover` cannot keep a record that may be of a dead branch

**Status: open.** It is what the fix of [L54](l54-records-before-an-unnamed-leader.md) leaves. Found by the simulator.

**How it shows.** `caulk recover` goes on from a checkpoint, and nothing is left to show where that checkpoint's leader began. The last few entries of an older log are intact, but no
node that answers knows that they were committed. Their records fall into the gap, which the plan prints, and can be read only with `caulk aside`. No key is affected.

**For an operator.** The last few log records before a lost entry are set aside if nothing shows that they were committed. No key is affected.
What helps: Read them with `caulk aside`.

**Cause.** That leader may have gone on from those entries, or replaced them.

**Why no fix can exist.** The disks are the same in both cases. To keep them could show readers a record that was never committed, and whose writer was told so. The simulator's check that no intact entry
becomes unreadable leaves out just this case.

**Test,** expected to fail: [`k12_a_record_that_nobody_knows_to_be_committed`](../../crates/sim/open-bugs/k12_a_record_that_nobody_knows_to_be_committed).
