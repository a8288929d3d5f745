# W35: `export` advised a revision that caulk went on to pass

**Status: fixed.**

**How it showed.** By reading it beside [W5](w05-import-reuses-revisions.md), which is the same mistake in the other direction. With the writers stopped, leases run
out in caulk, and its watchers see those revisions. One that resumed on etcd from there would miss changes in silence, although `export` had said that no client would see the revision fall.

**Cause.** `export` compared etcd's revision with that of its copy, and the runbook had the operator raise etcd by caulk's revision alone.

**Fix.** The end of a lease takes one revision at most. `export` adds its count of leases, and two more, so that a watch which has seen the last is told that it was compacted.
It advises only what etcd lacks of that, since a bump is added to etcd's revision, and could put it far ahead of the clock. The runbook adds twice the most leases that a cluster can have.

**Cost.** None.

**Test.** `an_export_keeps_keys_leases_and_the_order_of_a_locks_queue`.
