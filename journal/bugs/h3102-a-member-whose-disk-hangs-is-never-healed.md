# H3102: a member whose disk hung was never healed

**Status: fixed.** A reading of [the design of healing](../healing.md) found it, and its test showed it.

**How it showed.** A voter's disk was frozen. Its leader heard nothing from it, but the healer said for ever that it "runs, and has a disk that works".

**Cause.** The member answers `/status` from another thread, and told of the hang only in words.

**Fix.** `/status` has `disk_hangs`. The healer treats that as a failed disk, in a spare too. The leader must still have missed the member for `after`.

**Cost.** None is known. A member whose disk hangs before it has opened its port is silent, and was healed already.

**Test.** [`h3102_a_member_whose_disk_hangs_is_never_healed`](../../bug-tests/fixed/h3102_a_member_whose_disk_hangs_is_never_healed.py), and `a_member_whose_disk_hangs_is_replaced_and_such_a_spare_is_not_used`.
