# The log's messages overtake forwarded requests

## Problem

A follower forwards its clients' requests to the leader. Those and their answers waited in the same queue as appends and
acknowledgements. Under overload they crowded out the log.

## How we knew

On two cores, our test of overload failed: a follower's watchers made no progress for 10 s. The follower was offered ten
times what its links carry, and `/status` showed that it got no entries for seconds on end.

## Options

Each row is 27 runs of that test, three at a time, on two cores of a busy machine.

| | Watches that the follower closed as stuck | Longest stall of its watchers after the load |
|---|---|---|
| One queue | 25 | 6.1 s |
| A follower forwards at most 8 MB without an answer | 5 | 6.6 s |
| and refuses what has waited half its time (da4a164) | 8 | 6.7 s |
| **At most 1 MB of forwarded traffic in each write to the socket; the log's messages pass the rest** | 0 | under 1 s |
| All three | 0 | under 1 s |

A third connection would also spare the log the kernel's buffers. It was not built: an acknowledgement and forwarded
requests now leave in one system call, and would take two.

## What failed

We guessed that the follower's acknowledgements were stuck behind its own forwarded writes, and so limited those. That
was only a part. The larger one ran the other way. A follower that lags sends its reads to the leader, and their answers
then kept the entries from it, so that it lagged more.

## Decision

The log's messages pass a backlog of forwarded traffic. The limit of 8 MB added nothing to that, and was removed again.
