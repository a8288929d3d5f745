# W966: a restore brings back a hold

**Status: open.** It follows from the design of [holds](../holds.md).

**How it shows.** A backup that was taken during a hold is restored at the same addresses. The member is held again, which silences its alerts and can refuse other holds, until the hold runs out or is released.

**Cause.** A hold is a lease, and a restore keeps every lease.

**Lead.** The restored cluster's first leader could revoke them. To drop them as the backup is loaded is simpler, but members of different releases would then begin with different states. Neither was tried.

**Test,** expected to fail: [`w966_a_restore_brings_back_a_hold.py`](../../bug-tests/open/w966_a_restore_brings_back_a_hold.py).
