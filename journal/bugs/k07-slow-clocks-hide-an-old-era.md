# K7: slow clocks hide that an old era went on

**Status: open.** Who found it was not recorded.

**How it shows.** Machines that `caulk recover` took for gone run again, out of reach of the others, and commit writes. They lose their leader, and
then hear of the new era. If their clocks said that those writes came before the `recover`, they set them aside and
[report that](l76-commits-were-set-aside-in-silence.md), where they should have halted.
A node goes by its own clock and by its leader's, and one that is right is enough. But a power loss can take its own time
([L40](l40-a-power-loss-hid-an-old-era.md)), and then only the leader's counts.

**For an operator.** If replaced machines run again with slow clocks and commit writes, and the clocks are then corrected, they set those writes aside and report it, instead of halting.
What helps: Keep replaced machines off.

**Cause.** Only the clocks put the two in order ([L31](l31-an-old-era-without-a-leader-gives-way.md)).

**What was narrowed.** We had thought that no message passes between the sides, but one does when they meet. From version 3 the news of an era carries its sender's wall clock, and the
receiver allows for how far its own is behind (`forced_recovery/slow_clocks_do_not_hide_that_an_old_era_went_on`). The price is that a sender whose clock is fast can
halt a member that was merely absent, and has entries that were given up. So can that member's own clock, if it stood still
([H981](h981-an-absent-member-whose-clock-stood-still-halts.md)). The member then needs an empty directory.

**Why the rest has no fix.** If the slow clocks are corrected before the sides meet, the disks and the clocks are the same as if the writes had been made before the `recover`, whose
operator accepted their loss. To halt then too would stop every replaced or absent member that returns with more than was kept. Promises 1 and 5
collide, after a person has declared those machines gone.

**Test,** expected to fail:
[`k07_slow_clocks_hide_that_an_old_era_went_on`](../../crates/sim/open-bugs/k07_slow_clocks_hide_that_an_old_era_went_on).
