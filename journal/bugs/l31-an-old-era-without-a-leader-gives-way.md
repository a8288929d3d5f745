# L31: an old era that had no leader gave way without a word

**Status: fixed.** With slow clocks it remains, as [K7](k07-slow-clocks-hide-an-old-era.md). Who found it was not recorded.

**How it showed.** As in [L11](l11-an-old-era-gave-way-in-silence.md), a member that missed a forced recovery committed writes with a directory
that should have stayed off. But they had no leader when they heard of the new era. They set those writes aside, and nothing reported it.

**Cause.** Their disks were the same as if they had committed those writes before the forced recovery, whose operator accepted that loss. Terms do
not tell the two cases apart, because the members that were present may have missed an election.

**Fix.** The hard state has the time at which the node last saw a majority at work: when it cast a real vote, or the commit advanced under a
leader. An era already has the time at which it was made. A node whose time is the later, and that has an entry which the era left out, halts. It need
not know that the entry was committed, since a commit is saved late. A vote is saved before the leadership has any entry, so some holder of each
such entry has the time on its disk. That left out a leadership from before the `recover`, which is
[L37](l37-a-leadership-that-spans-a-recovery.md).

**Cost.** Up to ten bytes in the metadata and the memo, and no further sync. An absent member with entries that were given up halts needlessly, if its clock was
fast by more than the time from its last commit to the `recover`. It then needs an empty directory.

**Test.** Scripts `forced_recovery/an_old_era_that_was_in_use_halts` and `an_old_era_that_was_in_use_halts_after_a_power_loss`. Planted bug
`old-era-without-a-leader-gives-way`.
