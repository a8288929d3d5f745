# Four planted bugs that survived every test

At 0785927 a reviewer planted bugs of their own, and some passed every test. These four concern rules that the simulator
can see. Each needed a rare run of faults to do harm, so the simulator now checks the rule itself. Counts of crashes are
from seed 0 of the usual climate, at about 3b71da7.

## A vote that is not saved

A vote usually comes with a new term, and saving the term saves the vote too. So forgetting to save shows only if the
term came first, the voter then crashed, and a second candidate of that term reached it. The oracle now demands that a
step which casts a vote syncs, and that a node which stays proven casts only one in a term, even across a crash.
`vote-not-saved` is caught after 23 crashes, and `vote-forgotten-in-a-crash` after 460.

## A lease clock that runs while there is no leader

The simulator checked only that a lease lasted its TTL. One that was charged for an outage still did. Leases are now
judged by a clock that stops while no node leads, or while a leader has long committed nothing.
`lease-clock-runs-without-a-leader` is caught after 254 crashes, and `lease-clock-runs-without-commits` after 3,006.

## A serializable read that goes back in time

Such a read may be stale, so any committed revision used to pass. But a node promises never to show an older revision
than it has shown before. The simulator now holds each process to that, and catches `serializable-read-goes-back` after
246 crashes.

**The check found a real bug at once** (harsh seed 604, and 2 more in 2,000). A node that lags forwards its reads to the
leader. A leader that had just been elected answered from a state that was one revision older than the node had already
shown, and the node passed that on. It now asks again. `forwarded-read-goes-back` takes the fix out, and is caught after
27,877 crashes.

## A commit notice that is accepted from any term

This one does no harm. A leader sends a short notice of its commit ahead of a forwarded answer. A follower ignores a
notice from a later term than its own, because in its own term it could still follow a stale leader who lacks the entry.
But that case cannot arise:

1. A notice is sent only if the commit has moved since the last append to that follower, and a new leader sends each
   follower an append first. A leader moves its commit only to entries of its own term. So the notice names one of those.
2. A follower ignores a commit that is not in its chain.
3. A node whose chain has an entry of some term has reached that term.

So a follower in an earlier term ignores the notice anyway. We wrote a check for a commit that is learned from a later
term, and with the bug planted it did not fire in 100,000 crashes. An assertion of the first step held for 175,000. We
deleted the check, since it could not fail.

Our first check was wrong. It demanded that a node which knows of a commit be in at least the term in which the oracle
had first seen it. But a deposed leader can rightly commit its own entry later, by acknowledgements that were delayed.
We think that is why it fired on correct code, and did not trace those seeds.

## Three more, once members could change

These survived a run at a0d5c1f. Each now has a test that catches it every time.

| Bug | Why it survived | Its test |
|---|---|---|
| `any-directory-votes` | Since d817383, an earlier directory that hears of its replacement stops serving. In the script it now does so before its vote could count | `only_the_named_directory_votes`, in which it has not heard |
| `wiped-node-denies` | A wiped disk is now another directory, whose denial is ignored anyway. The rule still matters for a named directory that has lost the end of its log | `row_4_three_who_may_have_acked_may_have_been_a_quorum`, which was there already |
| `forwarded-read-goes-back` | It needs a new leader that has missed a commit, and a read in the moment before it commits. Seven minutes of random seeds did not meet that | The script `regressions/a_forwarded_read_does_not_go_back` |
