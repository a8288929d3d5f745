# H1301: the death of a newcomer stopped `apply` for good

**Status: fixed.** A test of the fix of [H1264](h1264-a-death-during-a-move-stopped-apply.md) found it.

**How it showed.** `apply` was killed after a promotion, and then the newcomer died. Every later run asked whether the lock was the newest. It was.

**Cause.** The next plan has one member replace both the newcomer and the old voter. A move removes only one, and none begins while there is a voter too many.

**Fix.** `apply` first removes such a newcomer, or one that is still a learner. If only the old voter has died, it removes that one instead. One that still counts is held
first, as in any move. One that is silent, and whose machine is only drained, is left for a person, who can retire it as dead.

**Cost.** None.

**Tests.** `a_move_that_was_left_half_done_is_undone_if_its_newcomer_is_drained`, and [`h1301_the_death_of_a_newcomer_stops_apply`](../../bug-tests/fixed/h1301_the_death_of_a_newcomer_stops_apply.py).
