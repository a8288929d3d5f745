# W793: a restore by a slow clock lowers the revision

**Status: open.** The fix of [W36](w36-a-restore-by-clocks-that-are-behind.md) leaves it, as its author noted.

**How it shows.** One backup is restored twice. The second time, the clock is a day behind. The revision falls.

**Cause.** A restored cluster takes its revision from the clocks. One that is wrong, but above the backup's revision, looks right.

**Why no fix is known.** A backup says nothing of what came after it, so only the operator can know. `caulk recover` relies on the clocks
too, but the test stages only a restore.

**Test,** expected to fail: [`w793_a_restore_by_a_slow_clock_lowers_the_revision`](../../bug-tests/open/w793_a_restore_by_a_slow_clock_lowers_the_revision.py).
