# H1105: two failed disks cannot be retired

**Status: fixed.** A test of the operator's tools found it. 0.2 has it too.

**How it showed.** Two members ran on read-only disks, and their machines were retired as dead. `apply` moved neither.

**Cause.** Unless the old member was silent, its move needed every other member to be sound.

**Fix.** A member of a dead machine that says that it does not count is treated as a silent one.

**Test.** [`h1105_two_failed_disks_cannot_be_retired.py`](../../bug-tests/fixed/h1105_two_failed_disks_cannot_be_retired.py).
