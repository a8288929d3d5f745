# H531: strict recovery waits for a keeper that died long ago

**Status: open.** A test of outages on real processes found it.

**How it shows.** Under --strict-recovery one of two keepers dies, and the cluster works on until no roster names it. A rack of three then loses
power, and returns on intact disks. The three wait for the dead keeper without end, although the other one vouches.

**For an operator.** With `--strict-recovery`, a majority that lost power waits for a keeper that died long before.
What helps: Remove a dead keeper promptly, or run `caulk recover`.

**Cause.** `KeptMajorities::beyond` (`health/keepers.rs`) awaits every listed keeper whenever recovery is strict and a majority is unproven, even one
that a running keeper has vouched for.

**What was considered.** Strict recovery assumes that the three may have forgotten anything. So the dead keeper may have come back while they were cut
off, and they may have struck the other off, committed with it alone, and forgotten all that. It would have the only copy.

| Cure | Why not |
|---|---|
| Wait only if no keeper vouches | It loses that write, in the script `strict_recovery_lets_no_roster_stand_in_for_a_keeper` |
| Wait only if no keeper vouches, or some voter is silent, or a roster of any of the five names the dead one | We built this, and it ended the wait. But in `strict_recovery_waits_for_a_keeper_that_came_back_unseen`, which tells the story above, it gave up an acknowledged write in silence |
| The witnesses' word that the keeper was struck off, or the live keeper's | They would say the same in that story |
| [A gate](../the-keepers-gate.md) | Its record is on the disk that does not answer |
| Name a keeper again only once four voters have stored an entry that says so | It looks safe, and needs no format. But it is `keeper remove` and `add`, done unasked, and a keeper that returned to a bare majority would no longer help it. Not built |

**Test,** expected to fail: [`h531_strict_recovery_waits_for_a_dead_keeper`](../../bug-tests/open/h531_strict_recovery_waits_for_a_dead_keeper.py).
