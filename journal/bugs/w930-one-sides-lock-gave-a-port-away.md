# W930: one side's lock founded a cluster on another's ports

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** Two branches each added a cluster on the same ports, and one was founded. The operator took the other side's lock. Its
cluster was founded there too, and the first one's clients read an empty store.

**Cause.** The record of foundings reserved only ports that the lock did not know at all.

**Fix.** `plan` and `apply` refuse a member that is yet to serve, if the record gives its port to another cluster.

**Test.** `a_lock_that_lacks_a_founded_cluster_neither_uses_its_ports_nor_holds_its_machines`.
