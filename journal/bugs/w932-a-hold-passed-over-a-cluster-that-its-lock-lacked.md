# W932: a hold passed over a cluster that its lock lacked

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** By a lock from before a cluster was planned, the machine of its second voter was called safe to stop.

**Cause.** `hold` did not read the record of foundings.

**Fix.** It refuses if that record has a cluster on the machine of which the lock has never heard. An operator who has neither the newer
lock nor that record has nothing to go by.

**Cost.** If a cluster was dropped by reverting the lock, or by 0.2, its machines cannot be held until that record is deleted. A test of this
fix found that the refusal did not say so. Now it does.

**Test.** `a_lock_that_lacks_a_founded_cluster_neither_uses_its_ports_nor_holds_its_machines`.
