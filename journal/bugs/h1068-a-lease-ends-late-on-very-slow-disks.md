# H1068: a lease ends late on very slow disks

**Status: open.** The fix of [H946](h946-a-lease-ends-late-on-slow-disks.md) leaves it, as its author noted.

**How it shows.** Every call to every disk takes a second. A dead holder's lease of 10 s ends far more than 6 s late.

**For an operator.** While commits take several seconds, or faults keep stopping them, a dead holder's lease can end half a minute late.
What helps: Revoke it.

**Cause.** The lease clock stands still in an outage, and cannot tell a commit of many seconds from one. The same rule made [a lease end 14 s late](../findings/checking-keepers.md) under repeated faults.

**Tried.** H946 has the numbers for longer allowances. Each is also what a real outage may take from a live holder, and an early end is worse than a late one.

To charge leases for a stall once the same leader has come through it was weighed, and not built. A holder whose call was lost in the stall would lose its lease, which is the early end of [H1170](h1170-a-pause-ended-short-leases-on-slow-disks.md).

**Not reproduced.** Very many leases that end together were said to end late. Of 300,000 that one election had given the same deadline, the last ended 2.7 s after it.

**Test,** expected to fail: [`h1068_a_lease_ends_late_on_very_slow_disks`](../../crates/sim/open-bugs/h1068_a_lease_ends_late_on_very_slow_disks).
