# L850: disks that had been caught dropping syncs were believed again

**Status: fixed.** Found by a review of what stamps cannot see.

**How it showed.** Two rack outages proved that four disks drop syncs. In a later blackout all dropped the same write, and the cluster went on in silence.

**Cause.** Each survey went only by the present outage.

**Fix.** A node that any recovery catches makes the file `drops-syncs`. A blackout is reported if such voters could have committed at once by themselves.
[The design](../stamps.md#remembering-the-disks-that-were-caught) has the options and numbers. It needs version 3. What is left is [K1](k01-every-disk-drops-a-write.md).

**Cost.** With four disks on record, or all of fewer, every blackout needs a person, even one that dropped nothing. So does killing all their containers, if that
takes the memos. The first catch costs one sync.

**Tests.** Scripts `drops/four_disks_that_were_caught_before_are_not_believed` and `drops/a_clean_stop_or_a_person_clears_a_disk_that_was_caught`, and
[`l850_disks_that_were_caught_drop_the_same_write.py`](../../bug-tests/fixed/l850_disks_that_were_caught_drop_the_same_write.py). Planted bugs `caught-disks-are-believed` and
`a-caught-disk-leaves-no-mark`.
