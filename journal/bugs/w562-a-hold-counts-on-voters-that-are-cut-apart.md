# W562: a hold counts on voters that are cut apart

**Status: fixed.** Found by a test of the fleet's tools.

**How it shows.** Two of three voters reach the leader, but not each other. `caulk fleet hold` calls the leader's
machine safe to stop, and stopping it stops the cluster.

**Cause.** `HoldArgs::move_leader_away` judges the cluster only before the hand-over.

**Fix.** A hold is granted last, on proof. `holds::proven` notes the end of the leader's log, and a voter is sound only once it has stored
that. The verdict that counts is the one under a leader that stays, so it is repeated after a hand-over. Moves use the same proof before
theirs.

**Cost.** Up to two more rounds of questions for each cluster. Such a refusal takes 10 s, and may leave the leader moved.

**Test.** [`w562_a_hold_counts_on_voters_that_are_cut_apart.py`](../../bug-tests/fixed/w562_a_hold_counts_on_voters_that_are_cut_apart.py).
