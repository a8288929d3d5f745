# H150: `recover` refused to end a wait for a disk

**Status: fixed.** Harsh seed 921001315 of the simulator found it.

**How it showed.** All lost power just after a member's new directory was admitted, and only that member's metadata still named it. The cluster waited for the old disk, and advised `caulk recover`.
That said that the cluster was recovering by itself. So nothing could end the wait.

**Cause.** A survey goes by the log that is left, and a plan by the newest members that anyone knows of. By those, nobody was missing.

**Fix.** A member that waits for a disk counts for `recover` as one that reports a loss.

**Test.** Script `recovery/row4a_recover_ends_a_wait_for_a_disk_that_its_plan_counts`.
