# One slow machine

## Problem

Among [720 clusters](findings/a-fleet-loses-a-rack.md), those with a member on a machine whose host took much of its time had most of the falls in the rate. Four quick voters are enough to commit, so one slow machine should cost the others' clients nothing.

## How we knew

`caulk-lab slow-machine` stops and continues one member at random, for half of the time. Four fifths of the clients call the other members, and only those are measured.
These are single runs at 8,000 writes a second, on a quiet machine of 32 cores with the data in memory. Each cell is the usual p99 and the later one, in ms.

| Before, with bursts of | 2 ms | 30 ms | 150 ms |
|---|---|---|---|
| A follower is slow | 10.0, 9.6 | 8.0, 7.7 | 7.9, 10.3 |
| The same in six clusters, which keep a beat | 20.1, 23.0 | 20.5, 20.5 | 19.3, 20.2 |
| The leader is slow | 9.5, 25.7 | 8.9, 199 | 8.1, 909 |

So a slow follower cost next to nothing, and **a slow leader never made way.** [The old rule](starved-nodes.md) wants a mean wait of 25 ms in each of four seconds. It sees a stall only if that strikes a sync or outlasts a timer, and bursts
leave some second below the mark. Nor could the mark simply be lowered. A leader's timers are nearer than a follower's, and its steps longer, so among equally busy machines it would always look the worst.

## Options

Only the bold ones were built.

| How a node knows that its machine is starved | |
|---|---|
| A lower mark for its own delays | They depend on its role and load, so a flood would cause elections |
| The kernel's counts of stolen time and of waiting for a processor | Some hosts do not tell the first, and neither shows a frozen container |
| The round trips of appends | The leader's own stalls are in all of them, as are a shared disk and a large batch |
| **A thread that only asks to be woken** | The same thread does the same on every member, so their figures can be compared |

| What it counts | |
|---|---|
| The mean delay | One long stall outweighs a minute, and short bursts hardly show |
| **The share of probes that are over 1 ms late** | It is much the same for every length of burst, and one stall spoils one period |

| For whom a leader makes way | |
|---|---|
| Any follower that loses far less | Among four equally starved followers, one is often lucky for two seconds |
| **Only if followers that make up a majority do** | With fewer, commits would wait for a slow machine anyway |

## Decision

The bold options, in [R14](../docs/internals/protocol-members.md#a-starved-member-does-not-lead). They decide only who is asked to lead, so safety does not depend on them, and they are not in the model.

On the quiet machine, the three cases of a slow leader and the three of a slow follower were then all within twice the usual p99. With bursts of 150 ms the slow leader's figure fell from 113 times the usual to 1.17.
It made way once, in the second to fourth second. A write took 397 µs of CPU against 405, with other changes of this release included.

On a shared machine with a load of 50 to 70, all five members were starved alike in three runs, and five clusters were left alone for a minute. No leader made way.

All of that gain is the hand-over's. Elections and placement pass over a starved member so that it does not get the lead back, and only scripts show that. The beat no longer waits for such a member, which the table bounds at 15%. We did not measure that by itself.

## What failed

- **We expected a slow follower to hold up the beat, the backlog or the reads.** The table shows that none of them mattered much.
- **A run on the shared machine took 8 s to hand over, and another never did.** The usual median was 20 to 30 ms there, so the followers were probably starved too. We did not record their figures.

## What remains

- **If only four members run, every commit needs the slow one.** Three could commit only after W, which is worse than any burst. That is the case after a rack's outage until the fifth is back, and a starved machine then slows all its clusters' clients.
  Only [keepers](../docs/operating/keepers.md) could stand in for it, and they are not asked to for stalls as short as these.
- **A rack's return with a slow machine is staged but not measured.** `rack-outage --slow-machine` ran only under a load of 300. Three clusters were back at their full rate within 2.5 s, before and after this change.
- The first two to four seconds are as slow as before. A quiet cluster takes longer to notice, since it probes less often.
- The slow member's own clients still wait for it: a p99 of 24, 156 and 811 ms.
- A thread that mostly sleeps is woken promptly by a fair scheduler. So a leader that merely wants more than its share of a busy machine is still left to the old rule.
- Nothing changes until the cluster is at version 5.
