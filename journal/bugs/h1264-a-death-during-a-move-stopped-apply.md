# H1264: a death during a move stopped `apply` for good

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** `apply` was killed after a promotion, and then another of the three voters died. Every later run asked whether the lock was the newest. It was.

**Cause.** Dead members are replaced first, but no move began while there was a voter too many. The half-done move could not have gone first, since it needs every other voter.

**Fix.** A dead member's replacement does not count a voter whose own successor votes already.

**Cost.** Such a cluster has five voters for a moment.

**Test.** [`h1264_a_death_during_a_move_stops_apply`](../../bug-tests/fixed/h1264_a_death_during_a_move_stops_apply.py).
