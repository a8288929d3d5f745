# S698: two unread backups can keep two old states

**Status: fixed.** The fix of S36 left it.

**How it shows.** A client begins two backups of 280 MB, reads neither, and rewrites its values after each. The node grows by 641 MB. With users, only an administrator can do that.

**Cause.** A backup is sent from a snapshot, which keeps whatever is overwritten meanwhile. Backups are counted, but their bytes are not.

**Fix.** Each backup has a tally of the versions that were replaced after it began, and whose keys it has yet to send. That counts in its address's share. A backup is given up, with an error,
once that address's backups keep more than its reads of old revisions may, or than it has room for. Each answers for no more than has been put since it was last
read: the first fix lacked that, and ended honest backups ([H980](h980-a-backup-that-is-read-is-given-up.md)). The oldest comes first. The node now grows by 379 MB.

Claiming the state's size beforehand would refuse any backup of a large state. `State::replaced_bytes` counts a key each time that it is rewritten, and so would end honest backups of a busy cluster.

**Cost.** A backup failed if its reader paused, and one that was read slowly was not limited. The fix of [S983](s983-slowly-read-backups-keep-old-states.md) ended both.
Leases and users that it keeps alive are not counted.

**Tests.** [`s698_unread_backups_keep_old_states`](../../bug-tests/fixed/s698_unread_backups_keep_old_states.py), and `a_backup_counts_once_for_each_key_that_is_replaced_before_it_is_sent`.
