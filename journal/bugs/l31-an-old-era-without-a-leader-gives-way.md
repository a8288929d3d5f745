# L31: an old era that has no leader still gives way without a word

**Status: open.**

**How it shows.** As in [L11](l11-an-old-era-gave-way-in-silence.md), a member that missed a forced recovery commits writes with a directory
that should have stayed off. But they have no leader when they hear of the new era. They set those writes aside, and nothing reports it.

**Cause.** Their disks are the same as if they had committed those writes before the forced recovery, whose operator accepted that loss.

**What was tried.** Three rules were worked through, and none was built. Terms do not tell the two cases apart, because the members that
were present may have missed an election. Entries carry no time. Halting whoever returns with a commit that was given up would undo the
promise that an absent member follows the rest. Halting only a directory that was replaced would keep one copy, but only if it
knows of the commit.

**Test,** expected to fail:
[`l31_an_old_era_without_a_leader_gives_way_in_silence`](../../crates/sim/open-bugs/l31_an_old_era_without_a_leader_gives_way_in_silence).
