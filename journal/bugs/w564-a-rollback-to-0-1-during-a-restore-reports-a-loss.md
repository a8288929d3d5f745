# W564: a rollback to 0.1 during a restore reports a loss

**Status: open.** Found by a check of the recorded limits.

**How it shows.** A member is rolled back to 0.1 before it has unpacked a restored backup. The whole cluster then
reports a certain loss, although nothing is lost.

**Cause.** 0.1 can read the agreement in `restore-note`, which has only the time, and derives a revision of 16
digits from it.

**Lead.** An agreement that 0.1 cannot read.

**Test,** expected to fail: [`w564_a_rollback_to_0_1_during_a_restore_reports_a_loss.py`](../../bug-tests/open/w564_a_rollback_to_0_1_during_a_restore_reports_a_loss.py).
