# H620: after one failed checkpoint, the log filled the stated disk for good

**Status: fixed.** A test of full disks on real processes found it.

**How it showed.** Another program took the free space for a moment, so that one checkpoint of 120 MB was not written. The log then took all the room,
and every write was refused, also after a restart.

**Cause.** Nothing asked for another checkpoint before the log's next checkpoint point, which for a large state is four states later.

**Fix.** A serving node with a large state that has no checkpoint as new as the last such point writes one as soon as it has room. That also covers
one that a restart interrupted, or that a leader skipped.

**Cost.** No peer has a checkpoint at that entry, so damage to it is mended by a whole new one.

**Test.** `trimming/h620_a_checkpoint_that_failed_is_made_up_for`. Without the fix its log grows to 249 kB, and with it to under 165 kB.
