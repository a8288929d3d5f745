# W798: the hold of an empty machine is kept nowhere

**Status: fixed.** The fix of [W561](w561-a-hold-does-not-cover-a-member-that-arrives.md) leaves it, as its author noted.

**How it shows.** A machine that has no cluster is held, and a drain then moves a voter onto it. The machine of a second voter can be held
too, and stopping both stops the cluster.

**Cause.** A hold is a lease in each cluster that is on the machine. With none there, `caulk fleet hold` records nothing, and still says
that the machine is safe to stop. The same happens if all that it has is a keeper whose place the voter takes.

**Fix.** Every founded cluster that can be reached is asked to keep the hold of such a machine, as a lease in a range of ids that needs the
root role. Before `apply` uses the machine, it asks up to five clusters, drawn by lot. To refuse such holds would have broken the manual's
loop over all machines.

**What it costs.** Holding an empty machine takes a write in each cluster, and fails if none takes it.

**Its limit.** A fleet with no founded cluster has nowhere to keep a hold, and nothing to protect. A hold that only a few of many clusters
took, since the operator is root in no more, can be missed.

**Tests.** `an_empty_machine_is_not_used_until_its_hold_is_released`, and
[`w798_the_hold_of_an_empty_machine_is_kept_nowhere.py`](../../bug-tests/fixed/w798_the_hold_of_an_empty_machine_is_kept_nowhere.py).
