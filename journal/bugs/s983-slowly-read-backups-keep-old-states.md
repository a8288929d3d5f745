# S983: backups that are read slowly keep old states

**Status: fixed.** The fix of [H980](h980-a-backup-that-is-read-is-given-up.md) leaves this part of [S698](s698-unread-backups-are-not-charged.md), as its author noted. 0.2 has it too.

**How it shows.** A client reads two backups of 280 MB slowly, and rewrites its values after beginning each. The node grows by more than 512 MB. With users, only an administrator can do that.

**Cause.** A backup that is being read is never given up. Each can keep as much as the whole state, and an address may have two.

**Tried.** Giving them up whether or not they were read. That ended honest backups (H980), since a slow link looks the same.

**Fix.** Once a backup keeps a quarter of what it may, a thread writes the rest of it to a nameless file in the data directory, with a checksum for each piece, and sends it from there (`services/spool.rs`).
It no longer matters whether the reader is slow or pauses. So this also ends the cost of S698's fix, which gave up a backup after a pause that 0.2 allowed.

**Cost.** Up to the state's size in disk space and writes for each such backup, outside the I/O budget. The file grows only while twice the state and 512 MiB are free, and is dropped if half of that is not.
A backup that is being read needs three times that room, and otherwise stays in memory ([S1172](s1172-slow-backups-keep-old-states-on-a-small-disk.md)). Writes are not held back for the file, so what they replace while it is being written is kept for that long.

**Tests.** [`s983_slowly_read_backups_keep_old_states`](../../bug-tests/fixed/s983_slowly_read_backups_keep_old_states.py), and those in `services/spool.rs`.
