# A slow node gives its peers more time

## Problem

A leader that reaches only two followers asks them for a [permit](four-node-quorums-and-permits.md), so that the three
can commit alone. A needless permit is harmful: if those three then lose power, the other two cannot vouch for them. On
an overloaded machine healthy followers often look absent.

## How we knew

With 600 clusters on one machine, 13 took no write after a rack outage, and the drill had kept no evidence. Once it did,
300 clusters on 16 shared cores showed the same (`rack-outage --clusters 300 --log-size 4MB --rate 10 --patience 45s`).
Four refused needlessly, all in one way. Two followers had lagged for a second, as any might on that machine, and the
leader asked for a trio that happened to be the rack's. After the outage the rack's returning nodes held that permit,
and its third node never returned. One leader asked for two different trios in the last three seconds before the cut.

## Options

Only the last was built.

- **Longer fixed timeouts.** Every real failure would pay for them, and a worse overload would outrun them.
- **Compare the followers,** and ask for no trio while all are slow alike. That helps only a leader, and under overload
  they are slow in turn, not alike.
- **Each node watches its own lag:** how late it wakes, and how long its syncs take. It allows its peers 16 times its
  worst delay of the last five to ten election timeouts. A prompt node has no reason to doubt its clock, so a healthy
  trio still leaves two sick machines behind after one second. A broken connection still counts at once. The factor was
  not tuned.

One run each, on a machine that others were loading too:

| | Before | After |
|---|---|---|
| Requests for permits, before the cut | 352 | 0 |
| Requests for permits, after it | 3,365 | 64 |
| Campaigns after the cut, in 300 clusters | 5,077 | 437 |
| Needless refusals | 4 | 0 |

"After" includes one more fix. A candidate [holds back for a better rival](split-votes.md) for one timeout, but that ran
from the start of its pre-vote, and survivors have been asking for pre-votes all through the outage. It now runs from
when the pre-vote succeeds.

## What failed

- **The drill had been too kind.** It counted such a refusal as right if it had seen the permit before the cut.
- **A cap of five timeouts was too much for a long timeout.** We paused five processes together three times, and then
  the leader and one more for good, while the other three went on being paused now and then. caulk promises service
  within 30 s. The simulator's timeouts are a second at most, so it could not see that promise break. Seconds until the
  next write, in single runs:

| `--election-timeout` | Pauses | No allowance | At most five timeouts | And at most 5 s |
|---|---|---|---|---|
| 1 s | 1.5 s | not taken | 8.0, 8.0 | the same rule |
| 2.5 s | 1.5 s | 4.4 | 32.1 | 11.2, 11.7 |
| 5 s | 3.5 s | 8.5 | 57.1 | 12.3, 12.4 |

## Decision

A node that is late itself allows its peers 16 times its own delay, but at most five election timeouts, and at most 5 s.
This is the rule at 0785927. It now goes mainly by the second-worst delay, so that [one late
wake-up](quick-suspicion.md) does not hide a leader's failure.

## Finer points at release 0.2

These complete [R14](../docs/internals/protocol-members.md#a-silent-leader-is-suspected-early).

- A follower that hears the suspected leader again within 5 s doubles its 150 ms, up to the election timeout. Ten calm
  minutes halve it.
- A node that has been late itself, in waking or syncing, allows its peers more. It suspects one after 4 times its own
  second-worst delay, and gives up on one after 16 times that, or 4 times its worst, but at most five timeouts or 5 s.
  Its own lateness does not keep it from granting a pre-vote, because the node that asks has missed the leader too. If it must deny one for
  its better log, it campaigns after 1.5 timeouts at most. And a candidate that has waited three timeouts for a commit asks for a trio, however late it has been.
- A leader that has not heard a majority for 1.25 timeouts resigns, but keeps its term.
- A follower that stalls three times in 5 s counts as silent, until it has gone 5 s without a stall.
