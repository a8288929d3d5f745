# W2498: damage to the open file of changes went unnoticed

**Status: fixed.** A test of [the fixes to shipping](../keeping-what-was-shipped.md) found it.

**How it showed.** Without `ship`, a bit was flipped in the file that was being written. The metric stayed current, but only 62 of 463 writes could be restored.

**Cause.** The lookout passed over a file that had grown.

**Fix.** Files that have grown are read again: after 10 s if they are small, and after at most 10 minutes. Damage brings a warning and a new backup.

**Cost.** Up to 256 KiB/s of reading for each cluster, or for a busy one its changes once more.

**Test.** `a_flipped_bit_in_the_file_that_is_being_written_calls_for_a_backup`.
