# Bounding what a request may cost

## Problem

etcd limits the size of a request, and the length of each list in a transaction. Neither says what the request costs.
caulk executes writes on the leader, one at a time, so there one costly request stops the cluster.

## How we knew

Each of these was reproduced with an ordinary client at 0785927.

| The client sent | What happened |
|---|---|
| 1.5 kB: 127 ranges over 100,000 keys, and a put | The leader took 1.6 GB and was deposed |
| 110 kB: one key of 1 MB, read 3,000 times | 3 GB |
| Three transactions of nested compares | No writes for 26 s |
| 760 puts with `ignore_value`, over 1.1 GB of values | An assertion aborted the leader |
| A million watches | The leader was deposed |

## Options

**How to know the cost.**

- *A deadline.* The store has no clock, so that the simulator can replay it. And a request would pass or fail by the load.
- *An estimate beforehand.* Reads had one, from the tree's counts. It cannot be made safe for a transaction, whose steps see
  each other: one that puts 1 MB under a new key and reads it 3,000 times is estimated at nothing.
- *A meter, charged before each piece of work.* It is exact. But a write may be stopped half way, and must be undone. The
  leader already has each replaced version in hand, so that is a short loop. The same loop gives [the quota](quota.md).

**What to do with a request that is costly, but allowed.** A limit low enough that a thousand such requests do no harm would
refuse ordinary work. With one queue, an ordinary write waits for all thousand. So every request is first tried within small
limits, and one that passes them is undone and waits in a lane of its own, to run on another thread. The wasted first try is
as cheap as an ordinary request, and no estimate is needed. Lanes by *client* would be fairer still, but the node does not
know its clients, and the leader hears most of them through other members.

**Watchers.** The work is changes times watchers. Refusing watches that overlap would break real users. But a watcher
that falls behind already loses nothing. So a pass over the watchers has a budget, and those that it does not cover fall
behind and catch up in turns.

## What failed

The longest gap in another client's writes, in single runs on a busy machine:

- **A pass of 65,536 looks at watchers** made steps of 40 to 90 ms, which seemed harmless. But one write waits for several
  steps on two nodes, and with 87,000 watchers on every key the gap was 650 to 680 ms. With a quarter of that it is 130 to 150.
- **A million watches gave gaps of 240 to 620 ms, and we suspected the closing of their streams.** Timing the steps showed
  that none was long. Each stream's task handled thousands of requests before it yielded. Now that it yields, 60 to 75 ms.
- **Deleting a million keys** gave 510 ms. Removing them from the tree a leaf at a time gave 310 to 380, on a less busy machine.
  Of 309 ms, executing took 192, and storing the entry most of the rest. That misses the 250 ms that attacks are held to.
  To do better, the entry would have to name the range and not each key, and watchers would then need another source.

## Decision

A meter with five counts, small limits first, lanes for heavy writes, and budgets for watchers. A huge entry is also applied
by a job, since that took 250 to 330 ms on each node. [The limits](../docs/operating/request-limits.md) are constants: nobody
could choose them better without reading this code.

`caulk-lab hostile --duration 4s`, one run, with five nodes on one machine whose 32 cores had a load of about 20:

| Row | Longest gap, ms | Memory grew by, MB |
|---|---|---|
| `nobody` | 21 | 4 |
| `ranges-and-a-put` | 29 | 3 |
| `repeated-reads` | 32 | 44 |
| `nested-ranges` | 36 | 80 |
| `nested-compares` | 62 | 39 |
| `ignore-value` | 105 | 13 |
| `empty-operations` | 26 | 15 |
| `delete-with-prev-kv` | 66 | 8 |
| `costly-writes` | 35 | 3 |
| `large-answers` | 36 | 87 |
| `sorted-reads` | 23 | 8 |
| `old-revisions` | 107 | 33 |
| `large-puts` | 235 | 236 |
| `tiny-puts` | 30 | 146 |
| `large-watches` | 43 | 197 |
| `many-watches` | 64 | 163 |
| `watches-of-everything` | 147 | 91 |
| `large-list` | 80 | 545 |
| `many-lists` | 70 | 430 |
| `large-deletion` | 354 | 259 |
| `watched-deletion` | 130 | 146 |
| `large-lease` | 176 | 81 |
