# L33: a failed sync makes a machine forget a commit

**Status: open.**

**How it shows.** As in [L10](l10-a-running-machine-knew-of-the-write.md), three of a write's quorum drop it, and the fourth loses its disk but keeps its power. This time
a sync fails on that disk first. The cluster goes on without the write, and nothing reports it.

**Cause.** A failed sync takes the log's end out of the memo. And a process remembered only the commits that came with forwarded answers.

**What is fixed.** A process now keeps its own commit when its disk fails. Script `memos/a_leader_remembers_its_commit_when_its_disk_dies`
shows that, with planted bug `a-failed-disk-takes-the-commit`.

**What is left.** What a process knows goes into the memo only once a disk is open again. So it is forgotten if the process is
restarted before that. The same holds for a commit that it forwarded.

**Lead.** Let `StoredMemo::revoke` keep the commit as `remembered`. That has not been tried.

**Test,** expected to fail:
[`l33_a_failed_sync_and_a_restart_forget_a_commit`](../../crates/sim/open-bugs/l33_a_failed_sync_and_a_restart_forget_a_commit).
