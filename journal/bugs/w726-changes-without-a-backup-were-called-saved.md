# W726: changes without a backup were called saved

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** After a gap the new full backup did not fit. Nothing since could be restored, but the metric said that every write was
saved.

**Cause.** The follower published its time whether or not a backup led to its changes.

**Fix.** The metric is 0 until one does.

**Test.** [`w726_changes_without_a_backup_are_called_saved.py`](../../bug-tests/fixed/w726_changes_without_a_backup_are_called_saved.py).
