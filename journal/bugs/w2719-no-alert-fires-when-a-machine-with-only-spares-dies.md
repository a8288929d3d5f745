# W2719: no alert fires when a machine with only spares dies

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** Machines that are added to a running fleet get only spares. When one dies, `caulk_heal_spares` stays 1, so `CaulkNoSpareLeft` does not fire.

**Cause.** `Survey::spares_left` in `heal/cases.rs` counts a machine that no leader knows as alive, and spares are no scrape targets.

**Fix.** A healer with `--metrics` asks each spare in each round. One counts if it answers, runs on the lock's directory, and reports no trouble with its disk. `fleet status` uses the same test.

**Cost.** A round makes three connections for each cluster in place of one.

**Test.** [`w2719_no_alert_fires_when_a_machine_with_only_spares_dies`](../../bug-tests/fixed/w2719_no_alert_fires_when_a_machine_with_only_spares_dies.py).
