# W2718: `fleet status` hides a rack's danger while a spare copies

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** With one of five voters dead, the command says which rack's outage would stop the cluster. Once the spare is a learner that line is gone, and the outage still stops it.

**What helps.** Take no rack down during a heal.

**Cause,** by reading. `needed_by` in `status/exposure.rs` gives up unless `lock_knows_every_member`, which leaves the spares out.

**Lead.** Count the spares as known.

**Test,** expected to fail: [`w2718_status_hides_a_racks_danger_while_a_spare_copies`](../../bug-tests/open/w2718_status_hides_a_racks_danger_while_a_spare_copies.py).
