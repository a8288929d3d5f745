# W1406: a link to a missing disk passed for a mount

**Status: fixed.** A search for lost writes on real processes found it.

**How it showed.** A lone member had `--init-if-blank`, and its data directory was a link from `/var`, a file system of its own, to a
mount point. After a reboot without that disk it founded an empty cluster, and denied an acknowledged key.

**Cause.** The keepsake noted only the link, which counts as mounted if it leads to another device than its parent's. The bare
mount point was on another device too.

**Fix.** The mounts along the resolved path are noted as well. The link stays in the note, in case it is replaced by a directory.

**Cost.** None.

**Test.** `the_mount_behind_a_link_is_noted_under_its_own_path`.
