# K898: a trim that was never committed counts

**Status: open.** [A long run](../findings/long-runs.md) of the simulator found it.

**How it shows.** A leader that is cut off writes a trim. A member is wiped, and every other copy of an entry below that trim is damaged. The history
ends one trim early, and no loss is reported. No key changes.

**For an operator.** After a disk is wiped, history can end one trim early. No key changes.
What helps: Retain more than you need.

**Cause.** Recovery acts on the trim, and a checkpoint stands for the entry.

**Why no fix can close it.** The disks would be the same if the wiped member had committed the trim. To report a loss would then stop a cluster that has
lost nothing, and in neither case can the entry be had again. The harmless case is also the more common one: it needs only the wipe of a member that had just deleted trimmed log, while this one needs a
leader that was cut off just as it trimmed. So a report would break promise 5 more often than silence breaks promise 2, and for an entry that was due to be deleted.

**Test,** expected to fail: [`k898_a_trim_that_was_never_committed_counts`](../../crates/sim/open-bugs/k898_a_trim_that_was_never_committed_counts).
