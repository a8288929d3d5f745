# W469: with a long `changes`, most times could not be restored

**Status: fixed.** A test of the backup tools found it.

**How it showed.** With `changes: 2m`, 8 of 11 times were refused, while `list` said "Any moment".

**Cause.** The cluster was asked every 30 s, and a fetch stands for 10 s.

**Fix.** It is asked at least every 2.5 s, and `list` shows the times that cannot be named.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** More questions for such a fleet.

**Test.** `every_time_can_be_restored_however_long_the_changes_may_lag`.
