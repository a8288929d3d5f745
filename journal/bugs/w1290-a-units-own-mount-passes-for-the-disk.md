# W1290: a unit's own mount passes for the disk

**Status: fixed.** A test of [W1111](w1111-a-units-own-mount-hides-a-missing-disk.md)'s fix found it.

**How it showed.** A lone founder's disk was mounted on its data directory itself, and was missing after a reboot. With `--init-if-blank`
it founded an empty cluster, and denied an acknowledged key.

**Cause.** The shipped unit has systemd bind the directory onto itself. So the path that the machine remembered as a mount still was one.

**Fix.** A mount that shows the very directory which it covers is no mount. `/proc/self/mountinfo` tells. To compare devices would have
missed a bind mount from the same file system.

**What is left.** In a container, a volume is a mount whatever the host has behind it. A disk that the host lacks is not noticed from there.
But [the flag founds only once](../founding-only-once.md), so that matters only with the bare flag in a new container, which is [K890](k890-a-new-machine-founds-a-second-cluster.md).

**Tests.** [`w1290_a_units_own_mount_passes_for_the_disk.py`](../../bug-tests/fixed/w1290_a_units_own_mount_passes_for_the_disk.py), which
imitates systemd, and `only_a_bind_of_the_same_directory_repeats_the_mount_around_it`.
