# W1481: two releases restore an old backup together

**Status: fixed.** A review of [the removal of versions 1 and 2](../one-protocol.md) found it, before any release had it.

**How it showed.** A backup of version 1 or 2 is restored on members of which some run 0.3. Those begin at the backup's version and keep its holds. This
release begins at version 3 and leaves them out. So the members began with different states.

**Cause.** Members agree on the backup, the flags and each other before they begin, but not on what they make of the backup.

**Fix.** A member that raises the backup's version adds that to the digest which it offers. So the two releases wait for each other, and say why.

A member that is upgraded after it has agreed, and before it has unpacked, was [W3130](w3130-a-member-is-upgraded-in-the-middle-of-a-restore.md).

**Test.** [`w1481_two_releases_restore_an_old_backup_together`](../../bug-tests/fixed/w1481_two_releases_restore_an_old_backup_together.py).
