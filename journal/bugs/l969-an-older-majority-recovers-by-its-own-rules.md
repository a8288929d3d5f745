# L969: an older majority recovers by its own rules

**Status: open.** The fix of [L521](l521-a-half-upgraded-cluster-does-not-wait-for-a-disk.md) leaves it, as its author noted.

**How it shows.** Three of five members still run 0.1. After a blackout they go on without a write that only an unmounted disk has, as they would have before the upgrade began.

**Cause.** They lack the rule that waits for that disk, and can elect a leader by themselves.

**Lead.** The upgraded members could withhold their answers from such a survey until their own rules are met. That was not tried.

**Test,** expected to fail: [`l969_a_majority_of_0_1_does_not_wait_for_a_disk.py`](../../bug-tests/open/l969_a_majority_of_0_1_does_not_wait_for_a_disk.py).
