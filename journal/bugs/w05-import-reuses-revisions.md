# W5: after a move from etcd, watchers missed writes

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** The runbook stops etcd's writers, so their leases run out there after the last copy, and watchers see that. caulk
then used those revisions for other writes. A watcher that resumed on caulk never saw them, and was not told.

**Cause.** A restored cluster went on from the backup's revision, plus a number that the operator chose. For a move, the runbook chose none.

**Fix.** Every restored cluster goes on from the time in microseconds, by the rule of a [forced recovery](../revision-after-recovery.md).
The time is the median of the members' clocks when all have started. A bump in the file would have cured this case alone: not a
file that is restored twice, nor a `recover` after the backup.

**Cost.** Every watcher reads afresh after a move, also one that had missed nothing. Revisions have 16 digits, so a client that
keeps only 14, or 32 bits, cannot use a restored cluster; that was already so for a recovered one. With clocks that are wrong,
the members [wait](w36-a-restore-by-clocks-that-are-behind.md), or the revision rises by a billion and `--bump-revision`.

**Test.** `a_revision_that_etcd_uses_after_the_import_is_compacted_in_caulk`, and
`nothing_follows_from_the_file_and_the_flags_and_no_revision_is_used_twice`.
