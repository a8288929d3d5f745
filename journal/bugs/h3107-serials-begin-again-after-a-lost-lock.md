# H3107: serials began again after a lost lock

**Status: fixed.** Random runs of the fleet's commands found it.

**How it showed.** After `plan --adopt`, a newcomer refused to start beside a former member's directory that had a higher serial. With the same serial it would have started on that member's files.

**Cause.** The new lock counted from 1.

**Fix.** If an adopted member's directory has a serial that the lock has not reached, the lock goes on 1,000 above it. The gap is for the directories of newcomers that the lost lock had given up.

**Cost.** None is known.

**Test.** `after_a_lost_lock_a_newcomer_gets_a_later_directory_than_any_that_may_be_left`.
