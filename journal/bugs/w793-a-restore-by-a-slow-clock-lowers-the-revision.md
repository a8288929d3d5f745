# W793: a restore by a slow clock lowers the revision

**Status: fixed.** The fix of [W36](w36-a-restore-by-clocks-that-are-behind.md) left it, as its author noted.

**How it shows.** One backup is restored twice. The second time, the clock is a day behind. The revision falls.

**Cause.** A restored cluster takes its revision from the clocks. One that is wrong, but above the backup's revision, looks right.

**Fix.** A backup says when it was taken, and every earlier restore of it came after that. So the members also wait while their clocks are
behind that time.

**Cost.** A backup that was stamped by a clock far ahead needs `--bump-revision`.

Other wrong clocks are [K891](k891-a-wrong-clock-is-later-than-the-backup.md).

**Test.** [`w793_a_restore_by_a_slow_clock_lowers_the_revision`](../../bug-tests/fixed/w793_a_restore_by_a_slow_clock_lowers_the_revision.py).
