# W2718: `fleet status` hides a rack's danger while a spare copies

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** With one of five voters dead, the command says which rack's outage would stop the cluster. Once the spare is a learner that line is gone, and the outage still stops it.

**Cause.** `needed_by` in `status/exposure.rs` gives up unless `lock_knows_every_member`, which leaves the spares out.

**Fix.** Every command now asks the spare voter too while its cluster lists it, and counts it among the members. So `fleet status` also finds a spare that leads, and no longer calls that cluster stopped.

**Cost.** One more question in a cluster that is being healed or has no leader.

**Test.** [`w2718_status_hides_a_racks_danger_while_a_spare_copies`](../../bug-tests/fixed/w2718_status_hides_a_racks_danger_while_a_spare_copies.py).
