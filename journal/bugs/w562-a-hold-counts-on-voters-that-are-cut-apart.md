# W562: a hold counts on voters that are cut apart

**Status: open.** Found by a test of the fleet's tools.

**How it shows.** Two of three voters reach the leader, but not each other. `caulk fleet hold` calls the leader's
machine safe to stop, and stopping it stops the cluster.

**Cause.** `HoldArgs::move_leader_away` judges the cluster only before the hand-over.

**Lead.** Judge it again in the new term.

**Test,** expected to fail: [`w562_a_hold_counts_on_voters_that_are_cut_apart.py`](../../bug-tests/open/w562_a_hold_counts_on_voters_that_are_cut_apart.py).
