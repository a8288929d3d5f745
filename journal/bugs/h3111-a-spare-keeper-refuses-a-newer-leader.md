# H3111: a spare keeper refused a leader that had joined since it was started

**Status: fixed.** Following the fleet's runbook with TLS on found it.

**How it showed.** A voter was replaced, and its successor came to lead. The spare keeper was then added, and never counted. It logged that the cluster had no member at the leader's address.

**Cause.** A keeper asks a peer who the members are when a link comes up. A new keeper's links come up while it is still blank, so it never asked. Without TLS it believes the card that the leader shows.
With TLS it checks that against the members that it knows, and it knew none.

**Fix.** A keeper that knows no members asks all its peers whenever it is shown a card. To ask once on joining worked too, but one lost answer would have left it stuck.

**What is left.** A spare that has run while every one of its first voters was replaced knows nobody to ask. A restart gives it the lock's present voters.

**Cost.** One small message to each peer for each card, until one has answered.

**Test.** [`h3111_a_spare_keeper_refuses_a_newer_leader`](../../bug-tests/fixed/h3111_a_spare_keeper_refuses_a_newer_leader.py). It first lets the spare run for half a minute. Two earlier tests passed without the fix,
probably because a young spare still dials often, so that some link comes up after it has joined.
