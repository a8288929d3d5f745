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
| **Leaving the beat out for at least ten batches, and comparing the rates** | Under 6 ms |

## What failed

- **We expected the beat to save as much on a full machine as on a half-full one.** With eight and ten clusters its first
  version took 182 and 189 µs, against 226 and 207, at the same p99. Queues had already made batches large there. The rest
  is paid [for each call](one-task-for-a-connection.md).
- While the machine's host took six of its cores, ten clusters with full logs took 162 to 170 µs whatever the beat (7 to
  14 ms) and the wait for followers (a quarter of a commit to a whole one). 778d5a8a took 154.

- **A pause that fell into a sample stopped the beat for as long again,** and one misled trial for 4 s. Pauses are now left
  out, and a verdict is brief until it is repeated.
- [Not reading clients when a peer's message ends a nap](reading-clients-only-on-the-beat.patch) showed no gain: see the last
  column below.
- **On a machine that is short of processors, the beat gains nothing.** These are three runs in turn, of 3 s for each load,
  without TLS. The host took 1 to 10 cores in each of the last three rows, and the latency follows that. ab56d3a9 has the new
  path for calls too, and was built with switches for the last column.

  | | 778d5a8a | ab56d3a9 | With the patch |
  |---|---|---|---|
  | One cluster: p50, ms | 6.8, 3.5, 3.5 | 2.9, 4.1, 3.7 | |
  | Its p99 | 16.8, 5.7, 5.7 | 4.7, 8.5, 6.1 | |
  | Writes a second from 1 client that waits | 500, 502, 438 | 609, 427, 455 | |
  | From 16 | 3,782, 3,694, 4,053 | 4,200, 3,385, 3,454 | |
  | From 5,000, in thousands | 92, 78, 129 | 117, 74, 82 | |
  | 10 clusters: µs for a write (p99) | 152 (139), 152 (138), 176 (56) | 158 (256), 156 (187), 163 (201) | |
  | 13 clusters | 154 (51), 134 (208), 146 (177) | 137 (330), 140 (203), 141 (154) | 146 (274), 155 (82), 143 (146) |
  | A fleet of 40 | 338 (78), 298 (150), 331 (95) | 277 (338), 350 (88), 298 (293) | 303 (155), 361 (68), 320 (115) |

  We had required 0.8 of the CPU on a full machine, 0.7 for the fleet, and 1.3 times the clusters and the peak rate. **All four
  were missed.** With queueing allowed to stretch the beat to only one commit, 13 clusters fell behind in two runs of three, once
  to a fifth of their rate. We did not find out why.
- Quiet clusters cost what they did. At 10 writes a second, a node syncs its log 10 times a second and its metadata 6 times, and
  a heartbeat is due every 50 ms. The one guards acknowledged writes, and the other sets how soon a failure is noticed.

## Decision

The beat lasts until 64 requests have gathered, but between 8 and 16 ms, times the crowding of the processors. That rises
from 0 to 1 between 25% and 45% of a large machine, and between 70% and 90% of one of eight cores or fewer. Queueing can
stretch the beat to two commits, or 20 ms. A batch of 64 kB never waits. All these times are multiples of `--batch-interval`.

Only [what the nodes themselves use](other-programs-bring-no-beat.md) now counts towards that.

A cluster that is still at version 1 keeps no beat, and leaves gaps as 0.1 did.

## What it came to

`caulk-lab cost --seconds 5`, with random values, logs that were not full, and no TLS. Release builds ran in turn, three times each, on a virtual machine of 32 cores with a busy host.
85524ca3 has the beat and the new path for calls.

| | 778d5a8a | 85524ca3 |
|---|---|---|
| One cluster: µs for a write | 289, 369, 376 | 383, 364, 389 |
| Its p50, ms | 9.2, 3.1, 3.2 | 3.8, 3.2, 3.8 |
| Its p99 | 18.9, 6.3, 6.3 | 6.9, 5.8, 7.1 |
| Writes a second from 1 client that waits | 282, 614, 560 | 582, 559, 532 |
| From 16 | 2,858, 4,370, 4,186 | 4,443, 3,933, 3,890 |
| From 5,000, in thousands | 98, 113, 102 | 93, 107, 90 |
| Their p99, ms | 108, 73, 83 | 140, 127, 136 |
| Eight clusters: µs for a write | 231, 216, 155 | 180, 189, 182 |
| Their p99, ms | 21, 47, 122 | 32, 33, 43 |
| Their bytes written for a byte | 15.2, 14.8, 12.2 | 18.2, 17.2, 18.0 |
| Their bytes read for a byte | 2.0, 2.1, 2.1 | 0.7, 0.9, 0.8 |
| Cores that the host took from them | 0.6, 1.8, 10.4 | 1.3, 1.2, 5.4 |

So a full machine takes 0.84 of the CPU, by the medians. **The peak rate, its p99 and the bytes written are worse.** We [later traced that](costs-since-0-1.md) to the stock of segments.
