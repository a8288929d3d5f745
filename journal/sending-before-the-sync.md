# Should a leader send a batch before it has synced it?

## Problem

caulk's leader writes and syncs a batch, and only then sends it to the followers, who write and sync it in turn. So a
write waits for two syncs, one after the other. Raft does not need that, and etcd does not do it: the leader may send
first, if it counts its own copy only once that is synced.

But caulk gets something for the wait. A torn write sometimes looks [like a corrupt one](torn-or-corrupt.md). If a majority
have such a tear in the same entry, and nobody has it whole, the cluster must report that it may have lost a write. While
the leader syncs first, any entry that a follower tears is whole on the leader.

## How we knew

We had turned the idea down by that argument alone. [Recycling segments](recycling-segments.md) makes such tears more
common, so the two gains conflict. We built both, and counted.

## Options

The variant is ca12c73, and 5fd4e71 takes it back. The leader's appends leave in the step that makes the
batch, and the next step writes and syncs it. `strace` of a real leader shows the four sends before its own `pwrite`. The
simulator can cut the power between the two steps, and did so some 5,500 times in each usual run below.

**Speed.** Two clusters ran side by side, each at 8,000 writes a second, in turns of 20 s. The machine was badly
overloaded, with a load of 100 to 230 on 32 cores, so only the ratios mean anything. Times are in milliseconds.

| Turn | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| p50, sync first | 37 | 76 | 35 | 21 | 47 | 45 | 77 | 95 | 352 | 49 |
| p50, send first | 30 | 61 | 26 | 19 | 38 | 32 | 73 | 83 | 283 | 42 |
| p99, sync first | 196 | 553 | 309 | 105 | 153 | 161 | 358 | 358 | 1499 | 139 |
| p99, send first | 186 | 338 | 303 | 82 | 119 | 106 | 342 | 326 | 1401 | 155 |

Sending first took 0.81 (0.71 to 0.95) of the p50 and 0.92 (0.61 to 1.11) of the p99, as the median and range of the turns.
It used the same CPU. We did not measure it on a quiet machine, where an earlier trial saved 0.3 ms.

**Refusals.** These are the simulator's runs in which the cluster reported a loss although every acknowledged write had an
intact copy. The oracle *excuses* them, since the disks could not show better, but each would wake a person for nothing. All
four variants had the same seeds, from 400000000 and from 401000000.

| | Neither | Recycling | Sending first | Both |
|---|---|---|---|---|
| **72,000 blackouts:** refusals with nothing lost | 0 | 0 | 0 | **7** |
| **Rack climate, 120,000 crashes:** refusals with nothing lost | 255 | 247 | 280 | 228 |
| Of those, for an entry that was never acknowledged and is gone | 84 | 67 | 79 | 66 |
| Refusals for a real loss | 126 | 119 | 126 | 118 |
| **Usual climate, 400,000 crashes:** refusals with nothing lost | 831 | 790 | 873 | 846 |
| Of those, for an entry that was never acknowledged and is gone | 184 | 172 | 174 | 171 |
| Refusals for a real loss | 693 | 709 | 682 | 709 |
| Went on without a write that disks had silently dropped | 108 | 120 | 116 | 139 |

No variant gave a wrong answer that the oracle does not excuse, or refused where the disks showed that it could go on. None waited for more than 19 s once
the faults had stopped. In every refusal with nothing lost, `caulk recover` kept every commit.

A *blackout* (`caulk-lab sim --climate blackout`) is the staged case. All five lose power between writing a batch and
syncing it, and each disk keeps some part of the write. The disks are honest, nothing is garbled, and nothing rots. In half of the blackouts the leader lasts
until the others are dead. With recycling, a majority were in recycled segments in 22,500 of them, so the 7 are about one in 3,000 of those.

## What failed

- **We expected the random climates to decide it.** They do not. Their refusals come from rot and wiped disks, and a count of 250
  varies by about 16 by chance, and one of 830 by 29. No difference in those rows is beyond that by enough to mean anything.
- **Our first blackout found nothing** in 40,000 tries of each variant. It struck after each node's next call to its disk, which
  was often a save of the metadata, and only a fifth of the nodes had begun to recycle. It now waits for a write to the log, and keeps the log short.

## Decision

The leader syncs first. Sending first is a real gain, and by itself it cost no refusal that we could count. But together with
recycling, a plain power cut can stop a cluster whose disks did nothing wrong, and neither does that alone. Of the two we keep recycling,
since the disks' wear decides how many machines are needed, and a sync's delay does not.

The simulator's blocks are 512 bytes and its tears can end at any byte. A disk that writes each 4 kB whole or not at all would
never leave such a tear, but we do not assume one.
