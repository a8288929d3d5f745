# W483: a merged lock gave two clusters the same ports

**Status: fixed.** Found by a test of the fleet's commands.

**How it showed.** Two operators each added a cluster. git merged the locks cleanly, and `plan` called the result up to date. `plan --adopt`
could also put a running cluster on a planned one's ports.

**Cause.** The lock's check looked at one cluster at a time.

**Fix.** It compares all ports, former ones too. A cluster that is only planned makes way for an adopted one. A founded cluster's member
checks only its own entry, so that a bad lock does not keep a fleet down.

**Cost.** None.

**Tests.** [`a_merge_that_shares_a_port_is_refused_but_keeps_no_founded_cluster_down`](../../crates/fleet/tests/planning/corrections.rs), and the one after it.
