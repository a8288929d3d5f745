# S983: backups that are read slowly keep old states

**Status: open.** The fix of [H980](h980-a-backup-that-is-read-is-given-up.md) leaves this part of [S698](s698-unread-backups-are-not-charged.md), as its author noted. 0.2 has it too.

**How it shows.** A client reads two backups of 280 MB slowly, and rewrites its values after beginning each. The node grows by more than 512 MB. With users, only an administrator can do that.

**Cause.** A backup that is being read is never given up. Each can keep as much as the whole state, and an address may have two.

**Tried.** Giving them up whether or not they were read. That ended honest backups (H980), since a slow link looks the same.

**Lead.** Write the rest of such a backup to disk, or send it from a checkpoint.

**Test,** expected to fail: [`s983_slowly_read_backups_keep_old_states`](../../bug-tests/open/s983_slowly_read_backups_keep_old_states.py).
