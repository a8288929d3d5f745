# H980: a backup that was being read was given up

**Status: fixed.** A test of the fix of [S698](s698-unread-backups-are-not-charged.md) found it. No release has it.

**How it showed.** A prefix of 300 MB was deleted while `etcdctl snapshot save` ran over loopback. The backup failed within 0.1 s, and it had the last copy of those keys. 0.2 saved them all.

**Cause.** A backup was given up for what it kept, whether or not it was being read. Deleted keys counted too, though the node had not grown.

**Fix.** A backup answers for no more than has been put since its reader last took a chunk. So a deletion alone ends none, and nor do writes while it is read. Its address is still charged for all that it keeps.
A time allowed for each chunk was weighed, and not built: two unread backups can keep two states within seconds, and an honest reader can pause for that long.

**Cost.** [S983](s983-slowly-read-backups-keep-old-states.md).

**Tests.** [`h980_a_backup_that_is_read_is_given_up`](../../bug-tests/fixed/h980_a_backup_that_is_read_is_given_up.py).
