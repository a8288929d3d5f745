# W798: the hold of an empty machine is kept nowhere

**Status: open.** The fix of [W561](w561-a-hold-does-not-cover-a-member-that-arrives.md) leaves it, as its author noted.

**How it shows.** A machine that has no cluster is held, and a drain then moves a voter onto it. The machine of a second voter can be held
too, and stopping both stops the cluster.

**Cause.** A hold is a lease in each cluster that is on the machine. With none there, `caulk fleet hold` records nothing, and still says
that the machine is safe to stop. The same happens if all that it has is a keeper whose place the voter takes.

**Lead.** Keep such a hold in a cluster on other machines, or refuse to promise it. Neither has been tried.

**Test,** expected to fail: [`w798_the_hold_of_an_empty_machine_is_kept_nowhere`](../../bug-tests/open/w798_the_hold_of_an_empty_machine_is_kept_nowhere.py).
