# H96: a full disk counted as working if it had a segment to recycle

**Status: fixed.** Found by a test of the fix of [H79](h79-a-disk-that-filled-unnoticed.md).

**How it showed.** As H79 did, once the log had been trimmed. A healthy voter was removed beside a full one, and writes soon stopped. Nothing was lost.

**Cause.** A trimmed segment that waited to be recycled counted as room. But the trim that would free the next needs room for a checkpoint.

**Fix.** Only free bytes count.

**Cost.** A change that needs a voter with less than a segment free is always refused.

**Test.** Script `members/a_full_disk_that_recycles_is_not_working`.
