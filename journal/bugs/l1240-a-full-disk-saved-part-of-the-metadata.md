# L1240: a full disk saved only part of the metadata, in silence

**Status: fixed.** A reading of the code found it, and a test of storage showed it. It was not staged on real processes.

**How it showed.** The disk is full, and the metadata has since grown by nearly half a block. A save succeeds, but leaves out the incarnations and the record of dropped syncs.
A little later it also leaves out a report of loss, the commit that was passed on, and the aged logs. After a power loss the node has forgotten them, so a report can end,
or an image can count beside its original.

Harsh seed 7201000084, at c6b479e7, fits that. A node on a full disk forgot its own incarnation, took itself for superseded, and reported a loss that was none.

**Cause.** The fields that follow the record were written only if they fitted. That rule dates from when they were mere hints.

**Fix.** They count towards the length that a save needs. A save that has no room for them fails, as one does that has none for the record.

**Cost.** The spare half block now begins after those fields, so a file grows to its next block a few hundred bytes sooner. The format is the same.

**Test.** `a_save_on_a_full_disk_leaves_nothing_out_or_fails`, in `crates/storage/src/tests/versions.rs`.
