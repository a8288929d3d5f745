# H1301: the death of a newcomer stopped `apply` for good

**Status: fixed.** A test of the fix of [H1264](h1264-a-death-during-a-move-stopped-apply.md) found it.

**How it showed.** `apply` was killed after a promotion, and then the newcomer died. Every later run asked whether the lock was the newest. It was.

**Cause.** The next plan has one member replace both the newcomer and the old voter. A move removes only one, and none begins while there is a voter too many.

**Fix.** `apply` first removes such a newcomer, or one that is still a learner, if its machine is retired as dead, and it is silent or does not count. Any other half-done move to a retired
machine is still for a person to undo, with `etcdctl member remove`.

**Cost.** None.

**Test.** [`h1301_the_death_of_a_newcomer_stops_apply`](../../bug-tests/fixed/h1301_the_death_of_a_newcomer_stops_apply.py).

**What is left.** A test of this fix found no wrong removal in 15 cases. But `apply` still asks whether the lock is the newest if a promoted newcomer's machine is drained, or is retired as dead while it runs.
