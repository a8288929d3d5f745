# W3030: a member said that it served one step before its repair was synced

**Status: fixed.** The simulator found it, in `usual` seed 912000360 at 1a98dae7, and about once in 5,000 seeds before that. No write was lost.

**How it showed.** A member had two holes. The entries for one were on their way to the disk when a trim took the other away. Its status said `serving`, while its disk still lacked those entries.
A vote would still have waited for the write.

**Cause.** A change of standing is synced in the step that makes it. But that was checked only in the log's half of the step, and the service applies a trim entry after that.

**Fix.** The node checks again at the end of each step.

**Cost.** In that rare step the node's thread waits for the disk, as it does at any other change of standing.

**Tests.** [`a_repair_that_a_trim_ends_is_synced_in_its_step`](../../crates/sim/scripts/catching_up/a_repair_that_a_trim_ends_is_synced_in_its_step), and the planted bug `a-trim-ends-a-repair-before-its-sync`.
