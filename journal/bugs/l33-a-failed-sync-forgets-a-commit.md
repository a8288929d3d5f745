# L33: a failed sync made a machine forget a commit

**Status: fixed.** Who found it was not recorded.

**How it showed.** As in [L10](l10-a-running-machine-knew-of-the-write.md), three of a write's quorum dropped it, and the fourth lost its disk but kept its power. This time
a sync failed on that disk first. The cluster went on without the write, and nothing reported it.

**Cause.** A failed sync takes the log's end out of the memo. A process remembered only the commits that came with forwarded answers, and those
went into the memo only once a disk was open again.

**Fix.** A process keeps its own commit when its disk fails. While no disk is open, it writes the highest commit that it knows straight into the memo.

**Cost.** A node whose disk has failed rewrites its memo for each batch of answers that it passes on.

**Test.** Scripts `memos/a_leader_remembers_its_commit_when_its_disk_dies`, with planted bug `a-failed-disk-takes-the-commit`, and
`memos/a_commit_outlives_a_failed_sync_and_a_restart`.
