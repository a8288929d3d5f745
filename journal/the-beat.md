# One pacer, and a beat where others want the machine

## Problem

A batch costs five syncs, sixteen messages and fourteen wake-ups, which is about 830 µs of CPU at best. A write needs about
20 µs of its own. So at 8,000 writes a second the roofline is 125 µs for a write with a batch every millisecond, and 29 µs
with one every 10 ms. In 778d5a8a, six parts had a say in when a batch began, and none of them spaced batches out until
commits were already queueing.

## How we knew

`caulk-lab cost` on a virtual machine of 32 cores, with release builds, 5 s for each load, and logs that were not full.
With 1, 6, 8 and 10 clusters at the full rate, 778d5a8a took 335, 296, 226 and 207 µs for a write. The p99s were 4, 14, 22
and 24.6 ms. So six clusters took 14 cores, and eight took no more.

## Options

### When there is a beat

| Input | Kept | Why |
|---|---|---|
| Queueing in commits, [as before](crowded-machine.md) | Yes | It alone sees a shared disk, or a limit on a container's CPU |
| How busy the machine's processors are | New | Queueing ends as soon as a beat relieves it, so by itself it keeps a machine nearly full. Six clusters fell from 296 to 189 µs for a write, and their p99 rose from 14 to 20 ms |
| [The followers' distance](batching.md) | Yes, from the same times as the queueing | It gains a tenth to a fifth of the latency across a network |
| [Ending a batch with a block](disk-bytes.md), and resting a congested disk | Yes | Not measured again |
| The spacing of a node's own requests, which set the length of its naps | No | The announced beat does that |
| The brake | Outside the pacer | It is a rule of the protocol (R9), with tests of its own |

### How followers keep it

With its answers the leader says how long is left until the next beat, in a field that version 1 already had. No clocks
are compared. On the beat a follower reads its clients and forwards their requests, and the leader waits for each follower
that it has told, for at most one commit's time. So nobody has to guess a lead, which
[failed before](crowded-machine.md#naps-that-end-just-before-the-next-batch).

### Clients that wait for each answer

The mean time of a write from 16 such clients, in the simulator, where it is 5.4 ms without a beat:

| The leader tells them by | |
|---|---|
| No write arriving while a batch commits, as before | 14.7 ms. They split into two groups, and each arrives while the other commits |
| **Leaving the beat out for ten batches, and comparing the rates** | Under 6 ms |

## What failed

- **We expected the beat to save as much on a full machine as on a half-full one.** With eight and ten clusters its first
  version took 182 and 189 µs, against 226 and 207, at the same p99. Queues had already made batches large there. The rest
  is paid [for each call](one-task-for-a-connection.md).
- While the machine's host took six of its cores, ten clusters with full logs took 162 to 170 µs whatever the beat (7 to
  14 ms) and the wait for followers (a quarter of a commit to a whole one). 778d5a8a took 154.

## Decision

The beat lasts until 64 requests have gathered, but between 8 and 16 ms, times the crowding of the processors. That rises
from 0 to 1 between 25% and 45% of a large machine, and between 70% and 90% of one of eight cores or fewer. Queueing can
stretch the beat to two commits, or 20 ms. A batch of 64 kB never waits. All these times are multiples of `--batch-interval`.

A cluster that is still at version 1 keeps no beat, and leaves gaps as 0.1 did.
