# Saying what the next rack outage would stop

**The problem.** In a trial of 12 clusters in three racks, one machine stayed off, and the next rack outage stopped four clusters. `status` had said that seven ran
at full speed and that nobody was needed. A dead machine raised one warning for each member, and none said how long it had been silent.

**What is counted.** A rack is needed if the voters that count outside it are no majority of those on the leader's record. Keepers are left out, since they make
writes quick but are no part of a majority. The alert makes the same sum from `caulk_counts` and the `rack` label of the targets.

**A note, and not a reason for exit code 3.** Every dark rack and every rolling restart leaves some cluster that needs another rack. Scripts take 3 to mean that
waiting will not help. The missing voter already makes the code 1. The alert waits ten minutes, and is quiet while a member of the cluster is held.

**The length of a silence comes from Prometheus.** `status` keeps no state, and a member forgets when it last heard a peer once their link goes down.
So only the alert gives it. For `status` to give it, a leader would have to report it, counted from its own election at the earliest.

**Not built: replacing a dead machine unattended.** A person still follows [the runbook](../docs/operating/fleet-runbook.md#a-dead-machine).
