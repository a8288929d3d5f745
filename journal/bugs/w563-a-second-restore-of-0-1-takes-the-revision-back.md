# W563: a second restore of 0.1 takes the revision back

**Status: open.** Found by a check of the recorded limits.

**How it shows.** Restoring a backup of 0.1 takes the revision from 16 digits to 13, if 0.1 had restored it before.
A resumed watch hears nothing, and gets no error.

**Cause.** `clock_revision` picks the short clock by the backup's revision.

**Lead.** Tell a watch from 10^14 or more that it is compacted.

**Test,** expected to fail: [`w563_a_second_restore_of_0_1_takes_the_revision_back.py`](../../bug-tests/open/w563_a_second_restore_of_0_1_takes_the_revision_back.py).
