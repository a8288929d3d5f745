# H1171: backups that were being read were given up for want of disk space

**Status: fixed.** The fix of [S983](s983-slowly-read-backups-keep-old-states.md) caused it, and a test of that fix found it. No release has it.

**How it showed.** Two backups of 220 MB were read slowly while all values were rewritten, on a disk of the size that the manual asks for. One or both ended with an error.

**Cause.** Checkpoints left too little room for the temporary file, and the rule of [H980](h980-a-backup-that-is-read-is-given-up.md) was gone.

**Fix.** That rule is back: a backup must leave memory only for what has been put since its last chunk was taken. And one that could go on from memory moves to the disk only while
six times the state and 1.5 GiB are free. With less, the next checkpoints could need that room back, which ends the backup.

**Cost.** [S1172](s1172-slow-backups-keep-old-states-on-a-small-disk.md).

**Tests.** `a_backup_is_bearable_for_as_long_as_it_is_read` and `a_bearable_backup_takes_no_room_that_checkpoints_may_need_back`.
