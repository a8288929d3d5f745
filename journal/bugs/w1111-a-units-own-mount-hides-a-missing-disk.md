# W1111: a unit's own mount hides a missing disk

**Status: fixed.** The fixes of [W1100](w1100-a-missing-bind-mount-is-not-noticed.md) and [H1101](h1101-containers-share-a-keepsake.md)
caused it, and a test of them found it.

**How it showed.** A lone founder without its disk founded an empty cluster, if its directory was bound onto itself as systemd does, or if
`--run-dir` had gained a slash.

**Cause.** Only the innermost mount was noted, and the run directory was taken as it was typed.

**Fix.** Every mount is noted, and the run directory's real path is used.

**Test.** [`w1111_a_units_own_mount_hides_a_missing_disk.py`](../../bug-tests/fixed/w1111_a_units_own_mount_hides_a_missing_disk.py).
