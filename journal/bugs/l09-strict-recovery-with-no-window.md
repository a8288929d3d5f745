# L9: `--strict-recovery` was ignored with `--fsync-window 0`

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** With both flags, three nodes lost power and dropped an acknowledged write, while the two that had it were cut off.
Each of the three trusted its disk, and they elected a leader without the write.

**Cause.** Every rule that trusts a disk asked only whether W was 0.

**Fix.** A disk is trusted only if W is 0 and recovery is not strict (`Config::trusts_disks`). With both flags, nothing waits to age,
and a node that lost power is still not believed.

**Cost.** With both flags, a cluster waits for three witnesses or for everyone, as `--strict-recovery` says.

**Test.** Script `recovery/row3_strict_recovery_with_no_window`. Seeds with both flags now have disks that forget.
