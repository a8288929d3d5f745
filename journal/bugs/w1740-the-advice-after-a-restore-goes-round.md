# W1740: the advice after a restore went round in a circle

**Status: fixed.** A trial of a fleet, as its operator would run it, found it.

**How it showed.** A cluster was restored by hand, and adopted as `fleet status` advised. `fleet apply` then exited 3 and advised `plan --adopt`, which changed nothing.

**Cause.** A restored cluster has no keepers, so the adoption dropped the lock's, and the plan placed new ones on the same ports with new directories.
The blank keepers that were already running then looked like processes of another lock.

**Fix.** The adoption asks the lock's keepers. Each that runs blank on its own directory keeps its place, and `apply` adds it.
To keep every keeper without asking would be simpler, but one that still has the old cluster's entries needs a new directory.

**Test.** `a_cluster_that_is_restored_by_hand_is_adopted_with_the_keepers_that_wait_for_it`.
