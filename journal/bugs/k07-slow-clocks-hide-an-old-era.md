# K7: slow clocks hide that an old era went on

**Status: open.** Who found it was not recorded.

**How it shows.** Machines that `caulk recover` took for gone run again, out of reach of the others, and commit writes. They lose their leader, and
then hear of the new era. If their clocks said that those writes came before the `recover`, they set them aside, and nothing reports it.
With right clocks it happens too, if they held no election after the `recover` and all lose power as soon as they have begun to write. Their
last write before it must then be less than 10 s old, or their disks must drop a synced write.

**Cause.** Only the clocks put the two in order ([L31](l31-an-old-era-without-a-leader-gives-way.md)).

**Why no fix can exist** for slow clocks. No message passed between the two sides, so the disks are the same as if the writes had been made before the `recover`, whose
operator accepted their loss. To halt then too would stop every replaced or absent member that returns with more than was kept. Promises 1 and 5
collide, after a person has declared those machines gone.

**What was tried,** for the power loss. [L37](l37-a-leadership-that-spans-a-recovery.md) saves the time ahead of an entry after a pause. A shorter pause
costs a sync for more writes, and a disk may drop that save anyway. A time in each entry would end it, and has not been tried.

**Tests,** expected to fail:
[`k07_a_power_loss_hides_that_an_old_era_went_on`](../../crates/sim/open-bugs/k07_a_power_loss_hides_that_an_old_era_went_on) and
[`k07_slow_clocks_hide_that_an_old_era_went_on`](../../crates/sim/open-bugs/k07_slow_clocks_hide_that_an_old_era_went_on).
