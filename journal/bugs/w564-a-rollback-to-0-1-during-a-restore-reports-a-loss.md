# W564: a rollback to 0.1 during a restore reports a loss

**Status: fixed.** Found by a check of the recorded limits.

**How it shows.** A member is rolled back to 0.1 before it has unpacked a restored backup. The whole cluster then
reports a certain loss, although nothing is lost.

**Cause.** 0.1 can read the agreement in `restore-note`, which has only the time, and derives a revision of 16
digits from it.

**Fix.** If the backup is of version 1, a note that has an agreement gets a checksum that 0.1 takes for damage. That member then waits, and goes on
once it is upgraded again.

**Cost.** Release 0.2 cannot read such a note either.

**Since then.** [Versions 1 and 2 no longer run](../one-protocol.md), and a rollback to 0.1 is not tested. The note still bars that release.
