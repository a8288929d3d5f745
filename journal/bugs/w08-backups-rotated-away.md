# W8: good backups were rotated away, and their restore lowered the revision

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A `recover` kept nothing. The hourly backup then replaced the good files with empty ones. And when a good one was restored
by the runbook, the revision fell from 1.8e15 to 1e9, and watches that resumed stayed silent for ever.

**Cause.** `backup take` noticed an emptied cluster only by a lower revision, and a recovery raises it. The runbook's bump knew nothing of recoveries.

**Fix.** A backup's name says which cluster it is of, and at which revision that history began. Only backups of the same history are
rotated. The number of an era would not do, since a recovery that has forgotten another can use it again. For the revision, see
[W5](w05-import-reuses-revisions.md).

**Cost.** After a `recover` or a restore, the earlier backups stay until somebody deletes them. `take` says so each time.

**Test.** `a_backup_outlasts_those_after_a_recovery_and_its_restore_goes_on_above_them`, and
`another_cluster_with_a_higher_revision_pushes_out_no_backup`.
