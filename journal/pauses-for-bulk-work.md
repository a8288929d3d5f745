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

## What failed

- **Only the mixed scenario's gap is halved, and only in the median** of three turns. The steps that apply a deletion are gone, but single
  stretches of 8 to 13 ms remain. Expiry cannot be told from the load alone in either build, so we did not reproduce its 40 ms, and changed
  nothing for it.
- **After the watched deletion, each node's thread is still busy once for 90 to 140 ms,** some two seconds later, when the events have been
  made. That is too near to 150. It strikes inside a step on some nodes and between steps on others, so we suspect the allocator, taking back
  memory that other threads have freed. We have not confirmed that.
- **The 1,000 watchers take longer to replay than at 0785927:** 4.6 to 5.1 s for the slowest round against 1.0 to 1.3 s, and up to 16 s on the busier machine. One run
  just before this change took 5.4 s. The likely cause is the budget of a pass over the watchers: one that it leaves behind reads the
  log again. A job could afford a larger budget, which we have not tried.

## Decision

Watchers are lent to a job for more than 8,192 changes at once, and an entry of more than 2,048 changes is applied by one. Writes still wait
while the leader executes a huge deletion and the members store it.
