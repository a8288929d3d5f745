# W561: a hold does not cover a member that arrives

**Status: fixed.** Found by a test of the fleet's tools.

**How it shows.** A drain moves a voter onto a machine that is held. The machine of a second voter can then be held
too, and stopping both stops the cluster.

**Cause.** A hold is a lease in each cluster that was on the machine at the time. `set_aside` and `HoldArgs::judge`
look only in the cluster that moves, which cannot have it.

**Fix.** Before `apply` adds a member or a keeper on a machine, or founds a cluster there, `holds::check_free` asks a cluster on
that machine whether it is held. If so, the step waits.

For a machine with no founded cluster, see [W798](w798-the-hold-of-an-empty-machine-is-kept-nowhere.md).

**Test.**
[`w561_a_hold_does_not_cover_a_member_that_arrives.py`](../../bug-tests/fixed/w561_a_hold_does_not_cover_a_member_that_arrives.py).
