# W561: a hold does not cover a member that arrives

**Status: open.** Found by a test of the fleet's tools.

**How it shows.** A drain moves a voter onto a machine that is held. The machine of a second voter can then be held
too, and stopping both stops the cluster.

**Cause.** A hold is a lease in each cluster that was on the machine at the time. `set_aside` and `HoldArgs::judge`
look only in the cluster that moves, which cannot have it.

**Lead.** `apply` asks another cluster on the destination, as `status/held.rs` does.

**Test,** expected to fail: [`w561_a_hold_does_not_cover_a_member_that_arrives.py`](../../bug-tests/open/w561_a_hold_does_not_cover_a_member_that_arrives.py).
