# W36: a restore guessed the revision when it knew that the clocks could not give it

**Status: fixed.** Who found it was not recorded.

**How it showed.** A backup whose revision was ahead of the members' clocks was restored without `--bump-revision`. The cluster began a billion above
the backup, and said nothing. So did every other restore of that file, each with the same revisions for other writes. Machines that start with their clocks
unset did the same, and so began far below a cluster that had been recovered since its backup.

**Cause.** The fix of [W5](w05-import-reuses-revisions.md) took over `recover`'s rule, which falls back on what the disks account for. There the disks account for nearly
everything, and a person is shown the result. A backup says nothing of what came after it.

**Fix.** Without `--bump-revision`, the members wait while the median of their clocks is unset or not above the backup's revision, and say so. They go on by
themselves once the clocks are set. The runbook also told operators to give the highest revision seen as the bump. That is added to the backup's, so it put the
cluster decades ahead of the clocks. It now says to give the difference.

Clocks that are wrong, but above the backup, look right. So does an old backup of a cluster that was later put ahead of the clocks. Only the operator can know of those.

**Cost.** A cluster that is ahead of the clocks needs the flag at every restore. The note in a restored directory has another field.

The rest became [W793](w793-a-restore-by-a-slow-clock-lowers-the-revision.md).

**Test.** `a_backup_that_is_ahead_of_the_clocks_needs_a_bump`, and `nothing_begins_by_clocks_that_are_unset_or_behind_the_backup`.
