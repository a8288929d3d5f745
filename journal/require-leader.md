# When to tell a client that there is no leader

## Problem

etcd's clients can ask to fail on a member that has no leader, so that they move to another. Kubernetes does so for every watch. Too
late an answer leaves them on a member with no news. Too early an answer, during an ordinary election, makes them give up their watches
and list everything again.

## How we knew

We left one member of three alone, by killing or pausing the others, and timed the first refusal. The election timeout was 1 s,
and the machine was busy. Each case was run twice, on a leader and on a follower.

| Seconds until | etcd 3.5.1 | caulk before | caulk now |
|---|---|---|---|
| a new call is refused | 1.0 to 1.8 | 4.5 to 5.2 | 1.3 to 1.4 |
| an open watch is cut | 3.3 to 4.5 | 6.0 to 7.0 | 3.0 |

"Before" leaves out a follower whose leader was killed. It saw the connection close, and refused after 1.0 s.

## Options

The refusal had followed consensus: a node had no leader once it had given up on one, plus a timeout of grace for the election. But a
node that has been slow itself [gives its peers up to five timeouts](overload.md), and on a busy machine most have been.

- **Shorten that patience.** It is there to prevent needless elections and permits, which cost more than a late refusal.
- **Ask a different question.** Whether to depose a leader and whether to send a client elsewhere need not have one answer.

## What failed

We took the timeout of grace for the whole delay. It was one second of the five.

## Decision

A node refuses once it has heard nothing from a leader, or as the leader from a majority, for one and a half timeouts: the middle of
etcd's range. That one rule replaces the grace. A call that arrives sooner, while no leader is known, waits outside the node, so it can
still be refused in time, and truthfully, as having had no effect.
