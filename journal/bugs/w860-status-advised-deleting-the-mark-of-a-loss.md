# W860: `status` gave advice that ended a true report of loss

**Status: fixed.** A test of the fix of [L850](l850-disks-that-were-caught-were-believed-again.md) found it.

**How it showed.** While a loss was reported, `status` said to delete `drops-syncs` and restart. The cluster then went on without the write.

**Cause.** The warning did not depend on the cluster's state.

**Fix.** It is given only while writes are taken. That the deletion ended the report was a part of
[L857](l857-a-stop-mark-excuses-a-caught-disk.md).

**Test.** `nobody_is_told_to_delete_the_mark_of_dropped_syncs_while_writes_have_stopped`.
