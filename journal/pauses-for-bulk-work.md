# Keeping bulk work off the node's thread

## Problem

One thread runs a node's consensus, applies its entries and feeds its watchers. While it works through a mass change, no write is
acknowledged. If that lasts 150 ms, its peers also take it for dead.

## How we knew

At 0785927 writes stopped for 40 ms when 1,800 leases expired together, and for 55 to 70 ms among large lists, range deletions and
1,000 watchers that replayed at once. `caulk-lab bulk` now has these scenarios. The machine was too busy for gaps of that size to
mean much, so we also timed the processor's work in each step of the node's thread, with a patch that we did not keep.

- **Expiry** made no step of over 4 ms. A batch already takes at most 64 expired keys.
- **A deletion of 20,000 keys** made a step of 9 to 12 ms on the leader, and then on every follower. Its entry is only 600 kB, and an entry
  was applied by a job only from 2 MB on.
- **A watched deletion of a million keys** stopped writes for 1,479 ms. [Requests were metered](metering-requests.md) by then, and a job applied the entry,
  but the node's thread still made the events.

## Options

For a huge revision's events, of which we built the last:

| | Against |
|---|---|
| Make them a few thousand in each step | A watcher must get a revision whole, so every watcher would need a place *within* a revision, and the changes would have to stay in memory meanwhile |
| Let the job that applies the entry make them | Each watcher still has to be matched with each of them. And a watcher that catches up from the log needs the same again |
| **Lend all the watchers to a job** | The node's other watchers wait meanwhile, as they did before |

The watchers are a plain value with no I/O, so lending them takes only a note of which streams sent or closed in the meantime. The same job
serves changes from memory and from the log. An entry is now also applied by a job if it has more than 2,048 changes.

The longest gap in writes, in ms, in three turns with 0785927 on a machine with a load of 80 to 120 on 32 cores:

| | 0785927 | Now |
|---|---|---|
| The load alone | 36; 26; 19 | 45; 260; 33 |
| 1,800 leases expire | 36; 27; 21 | 36; 42; 44 |
| Lists, deletions and 1,000 watchers | 57; 278; 128 | 58; 54; 67 |
| A million keys deleted and watched (not in turns) | Timed out, after a gap of 6,860 | 743; 475 |
| Later, at a load of 50 to 70: 1,800 leases expire | 19; 12; 15 | 17; 9; 16 |
| The same: lists, deletions and 1,000 watchers | 60; 80; 47 | 30; 24; 40 |

Three things were then left, and each had a cause of its own.

- **1,000 watchers took 4 to 5 s to replay, against 1 s at 0785927.** A pass over the watchers has a budget, and one that it leaves behind
  reads the log again. The job that reads now also counts the work of delivering. If that is much, a job delivers, with 32 times the budget.
- **Two seconds after a watched deletion of a million keys, each node's thread stalled for 90 to 140 ms.** A profile showed the kernel unmapping
  pages: mimalloc gives free memory back every four seconds, on whichever thread next allocates. A thread of our own now does that, and a
  profile of another such deletion found it only there.
- **The deletion of a million keys was an entry of 27 MB,** which took about 110 ms to store. A deleted key now leaves out what it shares with the one before,
  and the entry has 10 MB. The end of a lease also no longer takes each key off the lease first.

Three more turns, at a load of 130 to 250. At that load the gaps are mostly the machine's:

| | 0785927 | Now |
|---|---|---|
| The load alone, longest gap in ms | 42; 50; 23 | 34; 25; 20 |
| 1,800 leases expire | 20; 26; 15 | 33; 30; 19 |
| The same with ten keys each, watched on every node | 33; 45; 28 | 23; 148; 28 |
| Lists, deletions and 1,000 watchers | 96; 128; 69 | 96; 48; 77 |
| The same runs' slowest round, s | 2.3; 2.4; 1.6 | 3.5; 2.8; 2.3 |

Four single runs of the last scenario, without 0785927 beside them and at a load of 80 to 100, had gaps of 48, 12, 108 and 41 ms, and rounds of
1.5, 0.8, 2.1 and 1.7 s. We traced every step in the last three. In the gap of 12 ms the leader executed the deletion, and the members synced it. The
longer gaps were syncs of up to 140 ms, or threads that waited for a processor.

## What failed

- **These runs could not show that either gap is halved.** [On a quiet machine](findings/results-of-0-1-performance.md), the gap among lists, deletions and
  watchers later went from 43 ms to 19.
- **Expiry cannot be told from the load alone in either build,** even with 18,000 watched keys. So we did not reproduce its 40 ms, and changed
  nothing for it.
- **Executing the deletion of a million keys still takes about 200 ms,** much of it in page faults. Not keeping the old versions for an undo made no
  difference that we could measure, and was dropped. To do better, the entry would have to name the range and not each key.

## Decision

Watchers are lent to a job when more than 8,192 changes or comparisons are due at once, and an entry of more than 2,048 changes is applied by one.
Free memory goes back to the kernel on a thread of its own. Writes still wait while the leader executes a huge deletion and the members store it.
