# W463: `--at latest` restored another cluster's backup

**Status: fixed.** A test of the backup tools found it.

**How it showed.** After one stray `backup take` into the folder, the restored cluster had only the stranger's keys.

**Cause.** The highest revision won, whatever its cluster.

**Fix.** Another cluster's backup is no moment of the folder. If it was taken last, `latest` is refused, and both are named.
See [one index of a folder](../one-index-of-a-folder.md).

**Cost.** After a restore, `latest` is refused until `follow` has gone on. Name the file.

**Test.** `a_backup_of_another_cluster_is_no_moment_of_this_one`.
