# H895: damage that cannot be saved hides a loss

**Status: open.** It is the cost of the fix of [W75](w75-found-damage-was-forgotten.md), as its author noted.

**How it shows.** Every copy of an entry is damaged, and one node cannot save that it has found this. The others wait for it, and report no loss.

**Cause.** A node says nothing until its findings are saved, and a report of loss waits for every voter.

**Lead.** Let it answer surveys from what its process remembers, as a node with a read-only disk does. That has not been tried.

**Test,** expected to fail: [`h895_damage_that_cannot_be_saved_hides_a_loss`](../../crates/sim/open-bugs/h895_damage_that_cannot_be_saved_hides_a_loss).
