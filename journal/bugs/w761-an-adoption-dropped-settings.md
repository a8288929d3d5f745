# W761: an adoption dropped settings in silence

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** `plan --adopt` accepted a fleet file that lacked the running cluster's `retain-bytes` and quota. The members would have
restarted with the defaults, and trimmed history or refused writes.

**Cause.** It compared only the settings without which members refuse each other.

**Fix.** It compares every setting that a voter reports, and names each that differs. A change takes a second plan.

**Test.** `an_adoption_keeps_the_settings_and_the_former_ports` in
[fleet/wrong_locks.rs](../../crates/lab/tests/operator/fleet/wrong_locks.rs).
