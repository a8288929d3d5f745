# W966: a restore brings back a hold

**Status: fixed.** It follows from the design of [holds](../holds.md).

**How it shows.** A backup that was taken during a hold is restored at the same addresses. The member is held again, which silences its alerts and can refuse other holds, until the hold runs out or is released.

**Cause.** A hold is a lease, and a restore keeps every lease.

**Fix.** A restore leaves out the holds of the new cluster's members, and of vacant machines. Every member must begin with the same state,
so it does that only for a backup of format version 3, which no older program can restore.

**Test.** [`w966_a_restore_brings_back_a_hold.py`](../../bug-tests/fixed/w966_a_restore_brings_back_a_hold.py).
