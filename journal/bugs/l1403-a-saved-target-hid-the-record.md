# L1403: a saved target hid the record of dropped syncs

**Status: fixed.** Found by reading. Release 0.3 has it.

**How it showed.** All five disks were on record. A rack returned, and a blackout within W took its disks back to between their target and their recovery. A write vanished unreported.

**Cause.** A node kept its record to itself while its metadata had a target. But such a disk may have dropped the save that ended the recovery.

**Fix.** Only a target that the running process has taken excuses the record. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** If four processes on such disks all restart while they refill after a blackout, a possible loss is reported.

**Tests.** Script `drops/a_disk_that_goes_back_to_its_target_is_still_on_record`. Planted bug `a-saved-target-hides-the-record`. Model `TargetsHideRecords`.
