# W2486: a folder that once had changes could not be restored to a later time

**Status: fixed.** A check of the manual on real processes found it.

**How it showed.** After `changes` was taken out of the fleet file, `fleet restore --at TIME` was refused beside a backup of 3 s before, and pointed to the end of the old changes.

**Cause.** Full backups were considered only in a folder that had never had changes.

**Fix.** The last full backup is taken if no changes were being saved from then until that time, and none are lost. Every other refusal of a time names that backup.

**Cost.** None is known.

**Test.** `a_time_after_the_changes_were_given_up_gets_the_last_full_backup_unless_some_are_lost`.
