# H872: an interrupted `recover` leaves a member halted

**Status: open.** The fix of [H13](h13-a-stale-fence-halted-the-cluster.md) leaves it, as its author noted.

**How it shows.** `recover` is interrupted when it has fenced a minority. The rest resume by themselves, and the fenced members stay halted until their disks are emptied.

**Cause.** A fence is a promise to the command, which may still be running, and may count on it.

**Lead.** A leader of the old era is no proof that the run has ended: it may lead the very machines that the run is replacing. So only a new step of the command could lift a fence.

**Tried.** Letting a restart end a fence's halt. The test passed. But `a_fence_outlasts_a_power_loss` and `a_fence_is_in_every_copy_of_the_metadata` failed: a member that a
recovery had counted on went back to surveying in the old era.

**Test,** expected to fail: [`h872_an_interrupted_recover_leaves_a_member_halted`](../../crates/sim/open-bugs/h872_an_interrupted_recover_leaves_a_member_halted).
