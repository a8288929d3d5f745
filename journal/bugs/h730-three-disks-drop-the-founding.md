# H730: three disks that drop the founding stop the cluster

**Status: open.** Found by a check of clients' records against every promise. Release 0.2 has it.

**How it shows.** Three of five members lose power within `--fsync-window` of `caulk init`, and come back blank. The cluster needs `caulk
recover`, which keeps every write.

**Cause.** Writes are taken before the members' directory ids have aged, so the three look like disks that were never admitted.

**Lead.** Acknowledge nothing until the founding has aged.

**Test,** expected to fail: [`h730_three_disks_drop_the_founding.py`](../../bug-tests/open/h730_three_disks_drop_the_founding.py).
