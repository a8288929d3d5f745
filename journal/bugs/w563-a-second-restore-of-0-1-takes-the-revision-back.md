# W563: a second restore of 0.1 takes the revision back

**Status: fixed.** Found by a check of the recorded limits.

**How it shows.** Restoring a backup of 0.1 takes the revision from 16 digits to 13, if 0.1 had restored it before.
A resumed watch hears nothing, and gets no error.

**Cause.** `clock_revision` picks the short clock by the backup's revision.

**Fix.** In a cluster whose revision has 13 or 14 digits, a watch from one of 16 ends as compacted, so its client starts afresh.

**What is left.** The revision still falls, as [W36](w36-a-restore-by-clocks-that-are-behind.md) says, and `caulk restore` warns of it. The backup is
the same file whether or not 0.1 has restored it since. To take 16 digits for every backup of 0.1 would give wrong answers to clients that round them.

The rest is open, as [W801](w801-a-restore-takes-a-long-revision-back.md).

**Test.** [`w563_a_second_restore_of_0_1_takes_the_revision_back.py`](../../bug-tests/fixed/w563_a_second_restore_of_0_1_takes_the_revision_back.py).
