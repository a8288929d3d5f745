# W732: verify failed a folder whose only backup was ahead of its changes

**Status: fixed.** Found by a test of `backup follow` that failed once.

**How it showed.** With `--keep 1`, `follow` was stopped just after a backup. `list` and `verify` said that no full backup led to the
changes.

**Cause.** That backup had entries that had not been fetched yet, and the one before had been rotated away. Nothing was lost.

**Fix.** The inventory accepts what `follow` does, a backup that lies after the last changes.

**Test.** `an_only_backup_that_is_ahead_of_the_changes_is_no_flaw`.
