# H833: a stop or a hold did not always wait for the gates

**Status: fixed.** A test of [the gate](../the-keepers-gate.md) on real processes found it. No release has it.

**How it showed.** Writes took 2 s each for 5 s after a clean stop, or a hold proved nothing of the keepers' disks.

| Cause | Fix |
|---|---|
| A quiet leader took gates for open long after they had shut | It asks until they are as it wants them, and believes only replies since it last asked to open them |
| A new leader let one voter go before it knew that its predecessor was stopping too | It lets nobody go in its first three heartbeats |
| A second hold did not begin a new minute | Each added hold does |
| A voter that waited for the gates was handed the leadership, and left with no hand-over | Stopping voters are passed over, and one that has waited hands over again |
| Any change of leader ended the wait | It outlasts an election timeout without a leader |

**Cost.** With keepers, a leader's clean stop takes up to 0.4 s longer.

**Tests.** Scripts `keepers/a_stop_waits_for_gates_that_have_shut_again`, `a_new_leader_hears_who_is_stopping_before_it_lets_another_go` and
`a_second_hold_opens_the_gates_again`. The last two causes have no test here.
