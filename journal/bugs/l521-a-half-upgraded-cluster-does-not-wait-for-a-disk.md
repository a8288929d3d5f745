# L521: a half upgraded cluster does not wait for a late disk

**Status: open.** A test of outages on real processes found it.

**How it shows.** Two of five members still run release 0.1. In a blackout four disks drop a write. n5 has it, but starts before its disk is mounted.
The cluster goes on without the write.

**Cause.** `row_4a_unmounted` (`health/survey.rs`) is new in 0.2, and applies only in a blackout. The two members of 0.1 recover without it, and then
count as witnesses for the others.

**Lead.** Do not take a member of 0.1 for a witness of an outage that it went through itself.

**Test,** expected to fail: [`l521_a_half_upgraded_cluster_does_not_wait_for_a_disk`](../../bug-tests/open/l521_a_half_upgraded_cluster_does_not_wait_for_a_disk.py).
