# W2711: a removed member passes for the new spare

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it shows.** A healed machine comes back, and the next plan puts the new spare on it, with the removed member's ports and unit. Unless that unit is restarted, the next heal makes the old process a voter,
on a directory that the lock does not have. `status`, `apply` and `hold` then exit with 3, and a restart empties that voter, which refills.

**What helps.** [Restart the machine](../../docs/operating/fleet-runbook.md#after-a-heal) after the plan.

**Cause.** `Systemd::run` in `render/systemd.rs` never mentions changed units, and `evidence::check` never compares a spare's `data_dir`.

**What was done.** Since 9b13aa6d, `fleet status` notes that such a cluster has no spare, and the runbook says to restart the machine. The healer still takes the process.

**Lead.** Use `census::is_beside` in `evidence::check`, and print `systemctl restart` for changed units.

**Test,** expected to fail: [`w2711_a_removed_member_passes_for_the_new_spare`](../../bug-tests/open/w2711_a_removed_member_passes_for_the_new_spare.py).
