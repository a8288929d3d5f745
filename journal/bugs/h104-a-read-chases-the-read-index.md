# H104: a read that could not be forwarded never caught up with its read index

**Status: fixed.** A test of the clients found it.

**How it showed.** On a healthy learner, with five small writes a second, every HashKV, snapshot and authenticated watch timed out after 13 s.

**Cause.** A learner's state is about W behind. A read whose state has not reached its read index in two heartbeats is routed again, so that it goes to the leader. These cannot go
there, and nor can one whose answer is too large to travel. So each asked for a newer index, and missed that too.

**Fix.** Such a read keeps its index, for as long as the node knows a leader.

**Cost.** None that we know of. On a learner it still takes up to about 2 W.

**Test.** [`a_learner_serves_a_read_that_cannot_be_forwarded`](../../crates/sim/scripts/members/a_learner_serves_a_read_that_cannot_be_forwarded).
