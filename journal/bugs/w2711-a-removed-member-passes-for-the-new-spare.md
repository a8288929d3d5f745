# W2711: a removed member passed for the new spare

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** A healed machine came back, and the next plan put the new spare on it, with the removed member's ports and unit. Unless that unit was restarted, the next heal made the old process a voter,
on a directory that the lock did not have. `status`, `apply` and `hold` then exited with 3, and a restart emptied that voter.

**Cause.** `evidence::check` never compared a spare's `data_dir` with the lock.

**Fix.** The healer does not take a spare that runs beside its directory, and says to restart its unit. `fleet status` already says that such a cluster has no spare. Once the old voter has gone, a heal is still finished.

**What was not chosen.** `render systemd` could print `systemctl restart` for a unit whose directory has changed. With a wrong lock file, that advice would empty voters.

**Cost.** Such a cluster is not healed until [the machine is restarted](../../docs/operating/fleet-runbook.md#after-a-heal).

**Test.** [`w2711_a_removed_member_passes_for_the_new_spare`](../../bug-tests/fixed/w2711_a_removed_member_passes_for_the_new_spare.py).
