# W2719: no alert fires when a machine with only spares dies

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** Machines that are added to a running fleet get only spares. When one dies, `caulk_heal_spares` stays 1, so `CaulkNoSpareLeft` does not fire.

**What helps.** Run `caulk fleet status` regularly.

**Cause,** by reading. `Survey::spares_left` in `heal/cases.rs` counts a machine that no leader knows as alive, and spares are no scrape targets.

**Lead.** Let the healer ask each spare, as `fleet status` does.

**Test,** expected to fail: [`w2719_no_alert_fires_when_a_machine_with_only_spares_dies`](../../bug-tests/open/w2719_no_alert_fires_when_a_machine_with_only_spares_dies.py).
