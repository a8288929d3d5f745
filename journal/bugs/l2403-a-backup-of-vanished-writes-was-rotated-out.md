# L2403: `backup take` deleted the only copy of writes that a blackout took

**Status: fixed.** A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes.

**How it showed.** A backup was taken in the last 2 s before a blackout, in which every disk dropped those writes. After `caulk recover`, later runs of `backup take` rotated it out.

**Cause.** `take` told histories apart only by where they began, which a gap does not move. So release 0.4 did the same after a blackout that it did not report.

**Fix.** A backup is kept if the cluster has since skipped its revision, or has put that in doubt. So is one of the last revision before a gap: a test of the first fix lost a user and a lease that way, since neither takes a revision.
The same holds for the last revision before those in doubt, which a reading of the second fix found and the test then confirmed. Reads at that revision stay allowed, since its keys are the same in both histories.

**Cost.** Such a backup stays until a person deletes it, or 64 more gaps have followed.

**Test.** `a_backup_of_a_revision_that_a_blackout_took_is_kept`.
