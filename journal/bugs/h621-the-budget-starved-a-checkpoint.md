# H621: clients that wrote as much as the budget filled the stated disk for good

**Status: fixed.** A test of full disks on real processes found it.

**How it showed.** Clients used all of `--recovery-budget`. The log took the room of a checkpoint that was still being written, and no write was taken again.

**Cause.** Checkpoints got only their floor of the budget, while nothing holds the log back.

**Fix.** A checkpoint is exempt from the budget once less than three times its size is free. On a busy machine it could still lose the
race, until [H622](h622-very-short-keys-fill-the-stated-disk.md) kept its room from the log.

**Cost.** On such a disk it competes with the clients, also those of other clusters.

**Test.** [`h621_the_budget_starves_a_checkpoint_until_the_disk_is_full`](../../bug-tests/fixed/h621_the_budget_starves_a_checkpoint_until_the_disk_is_full.py).
