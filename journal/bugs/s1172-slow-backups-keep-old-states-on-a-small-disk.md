# S1172: slow backups keep old states if the disk has little to spare

**Status: open.** The fix of [H1171](h1171-backups-that-were-read-were-given-up-for-want-of-disk.md) brings back this part of [S983](s983-slowly-read-backups-keep-old-states.md), as its author noted. 0.2 has it too.

**How it shows.** A client reads two backups of 320 MB slowly, and rewrites its values after beginning each. On a disk of 3.3 GB, the node grows by more than 512 MB. With users, only an administrator can do that.

**For an operator.** Each backup that is read slowly can keep a whole old state in memory, unless the disk has [ample room](../../docs/operating/request-limits.md#limits-on-one-request).
What helps: Leave spare memory or disk space. Turn on authentication.

**Cause.** A backup that is being read stays in memory unless the disk has ample room for it.

**Tried.** Giving it up. That ended honest backups twice, in H980 and H1171.

**Lead.** Send the backup from a checkpoint, whose room the manual already counts.

**Test,** expected to fail: [`s1172_slow_backups_keep_old_states_on_a_small_disk`](../../bug-tests/open/s1172_slow_backups_keep_old_states_on_a_small_disk.py).
