# W3101: an empty mount point passed for no backups

**Status: fixed.** It is what [W2487](w2487-a-missing-folder-passes-for-no-backups.md) left.

**How it showed.** The disk of `backups.to` was not mounted. `fleet apply --found` listed the empty folder, and founded an empty cluster in the place of one that had backups.

**Cause.** A folder that could be listed was taken to be the right one.

**Fix.** No command goes by the list of that folder while a mount on the way to it, which `/etc/fstab` or a unit in `/etc/systemd/system` declares, is missing. That covers foundings, restores and the move from etcd.

**What was not chosen.** To refuse every empty folder until a person has marked it would be stricter. It would also stop every new fleet that follows 0.4's steps, and a script that marks the folder would mark an empty mount point too.

**What is left.** A disk that is only ever mounted by hand leaves no sign when it is missing. Nor does a new folder into which the shipped files have yet to be copied.

**Cost.** A stale line of `/etc/fstab` on the way to the folder must be removed first.

**Test.** [`w3101_an_empty_mount_point_passes_for_no_backups`](../../bug-tests/fixed/w3101_an_empty_mount_point_passes_for_no_backups.py).
