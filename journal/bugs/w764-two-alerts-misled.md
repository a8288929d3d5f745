# W764: no alert for a voter that is cut off, and a false one for late changes

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** With two of five voters cut off and the keepers standing in, no alert was even pending. And one long round of backups
fired `CaulkChangesLate` for every cluster.

**Cause.** Such a voter is `up` and `serving`. `fleet backup` wrote its metrics only at the end of a round.

**Fix.** `CaulkVoterDoesNotCount` watches `caulk_counts`. The metrics are written as often during a round as between rounds.

**Test.** `the_metrics_are_written_while_a_round_lasts` in [fleet/backups.rs](../../crates/lab/tests/operator/fleet/backups.rs). "A voter
that runs but is cut off is reported" in [alerts-test.yml](../../deploy/alerts-test.yml).
