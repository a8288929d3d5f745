# W1100: a missing bind mount is not noticed

**Status: fixed.** A rerun of the fleet tools' reproductions found it, in the fix of
[W791](w791-an-empty-cluster-serves-until-it-is-called.md).

**How it showed.** A founding was refused because a mount was missing, although it was there. Conversely, a lone founder whose bind mount
was really missing founded an empty cluster.

**Cause.** A mount was recognised by a device that differs from its parent's. A bind mount from the same file system has the same.

**Fix.** The kernel is asked too, with `statx`. Kernels before 5.8 do not say, and there such a mount is still unseen.

The test also showed that the mount was noted up to 0.5 s after the first write. It is now noted before the founding.

**Test.** [`w1100_a_missing_bind_mount_is_not_noticed.py`](../../bug-tests/fixed/w1100_a_missing_bind_mount_is_not_noticed.py).
