# Entries record effects, and history lives in the log

## Problem

etcd's clients read at old revisions, and watch from them with each event's previous value. A node keeps 2 GB of history
and may use 256 MB of memory. So history has to be on the disk, and it should not be there twice, as it is with a log
and a database beside it.

## How we knew

From those limits. The figures below decided the details.

## Options

**What an entry holds.** We chose by reasoning, and did not build the first.

| | For | Against |
|---|---|---|
| The request, as in etcd | | History can be read only by executing the log again from a checkpoint |
| **Its *effects*: what it did to the store** | The log *is* the list of events. One node executes instead of five, and a failed compare takes no entry | The leader executes ahead of the commit. It must hold every answer until what it saw is committed, and settle those answers if it is deposed |

**How a change finds the value that it replaced.** Always copying that value into the entry doubles the log. Always
pointing at the older entry breaks when that is trimmed. So the log is cut into 16 *trim units*, and a change points if
its predecessor is near enough. This is the share of overwrites that carried a copy, and the mean payload, with units of
125 MB:

| Pointers reach back | 100,000 keys of 430 B, uniform | The same, half the writes on 100 keys | 1,000,000 of 2 kB |
|---|---|---|---|
| Within the unit (our first plan) | 47%, 662 B | 32%, 597 B | 99%, 4,100 B |
| One unit more | 3.7%, 470 B | 9.9%, 497 B | 96%, 4,039 B |
| **Two units more** | 0.3%, 455 B | 2.8%, 466 B | 93%, 3,978 B |

With the large state and uniform writes nothing helps, because a key's last version is about as old as the whole log.

## What failed

We guessed that following a pointer was cheap enough. On five real nodes, on a busy machine, with 20,000 keys and 100 MB
of log:

| | One read for each pointer | Pointers gathered, and the log swept where they lie thick |
|---|---|---|
| First page of a list at an old revision | 3.9 s to over the 7 s timeout | 0.3 to 1.0 s |
| A watch catches up 70,000 events, with previous values | 28.6 s | 1.7 s |
| The same without previous values | 0.7 s | 0.7 s |

With one read for each pointer, a watch is slower than the 8,000 writes a second that it has to overtake, so it would
never have caught up.

## Decision

Entries hold effects, pointers reach back two more units, and they are followed in sweeps. The price:

- History begins two units after the trim point, so it covers 14/16 of `--retain-bytes`.
- A read at an old revision reads the disk. At first it scanned all the log since then; now it
  [reads what has changed in its range](reading-old-revisions.md).
- One deletion whose old values exceed 64 MB ends history at that revision, as a compaction would.
