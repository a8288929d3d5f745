# H981: an absent member whose clock stood still halts after a recovery

**Status: open.** It is the price of narrowing [K7](k07-slow-clocks-hide-an-old-era.md), and a test of that change found it. 0.2 does not have it.

**How it shows.** A member loses power with an entry that `caulk recover` then gives up. It returns with a clock that goes on from where it stopped, as on a suspended
machine, or one with no battery. It reports two histories and halts, though no old majority ever ran. Setting the clock afterwards does not help. The others go on.

**For an operator.** A member that was merely absent, with entries that were given up, reports two histories and halts if its clock stood still meanwhile, or the others' are fast.
What helps: Set its clock before it starts. Afterwards, empty its disk.

**Cause.** `lag_behind` takes today's lag of the clock for its lag when the member last had a leader. This clock lags by the whole absence, so the recovery seems to come before that.

**Why it stays.** Its disk and clock are those of a member whose clock was slow all along, and which helped to commit the entry after the recovery. To follow then would set
acknowledged writes aside. A halt loses nothing, and an empty directory ends it.

**What was considered.** The recovery could record that this clock was right when the others last saw it. But K7's clocks also go wrong only after the sides have parted. Or the lag could be
ignored where a majority was fenced on its own directories. That does not cover this story, in which one was wiped, and images of those directories could still have gone on. Neither was built.

**Test,** expected to fail: [`h981_an_absent_member_whose_clock_stood_still_halts`](../../bug-tests/open/h981_an_absent_member_whose_clock_stood_still_halts.py).
