# How long a batch waits

## Problem

The leader gathers writes into batches. Each batch costs five syncs, a dozen messages, and padding to the end of a disk
block, and each write waits for one. Waiting longer saves CPU and disk. The question is how much latency it costs.

## How we knew

We varied `--batch-interval` at 8,000 writes a second, at 25e1621: two runs of 10 s each, on a virtual machine of 8
cores that was slow at the time (etcd's p50 had just been 17 ms). The bytes are those of all five disks, for a write of
420 bytes. No checkpoint falls in them.

## Options

### The interval

| Interval | p50, ms | p99, ms | CPU a write, µs | Disk bytes a write |
|---|---|---|---|---|
| 0 | 3.7, 3.8 | 10.1, 13.3 | 398, 388 | 10,700, 11,100 |
| 0.5 ms | 2.6, 2.8 | 8.1, 8.5 | 328, 343 | 7,300 |
| **1 ms** | 2.5, 2.8 | 4.9, 6.5 | 270, 286 | 5,400 |
| 1.5 ms | 2.9, 2.9 | 5.8, 5.8 | 264, 265 | 4,500 |
| 2 ms | 3.2, 3.2 | 6.0, 14.5 | 239, 233 | 4,500 |
| 4 ms | 5.1, 5.4 | 8.5, 9.0 | 196, 224 | 4,400 |

Not waiting at all is *slower*, because a write then queues behind the syncs of small batches.

### Waiting for the batch before

No interval suits both an empty machine and a crowded one. On a crowded one a commit takes many milliseconds, and the
leader went on starting batches behind it. So we let a batch of under 64 kB wait until the last is committed, for at
most eight intervals. It could not have been committed before that one anyway.

| | Without (the commit before) | With (5fc86e8) |
|---|---|---|
| 45 nodes, 1,000 writes a second a cluster: p50, p99 in ms, two runs | 17 to 23, 56 to 59 | 13, 40 to 43 |
| Two clusters side by side: CPU a write in µs, three pairs | 264, 286, 242 | 235, 245, 235 |
| and their p50 | 4.4, 6.4, 3.0 | 4.8, 7.0, 3.1 |
| One cluster alone: p50, and disk bytes a write, two runs | 2.3 to 2.5, 5,450 to 5,470 | 2.4 to 2.6, 5,050 to 5,220 |
| Every sync 2 ms slower, under `strace`: p50, p99, one run | 26, 39 | 17, 29 |
| Writes a second from 16, 100 and 1,000 clients that wait for each answer, one run | 6,000, 19,300, 48,600 | 6,000, 19,200, 51,000 |

### Across a network

On five machines the p99 was only 1.6 times better than etcd's, and we blamed that wait. With a round trip in each
commit, a write pays for half of the batch before, and then for its own. So we built batches that *overlap*, none
waiting for a commit, and a leader that chooses by its followers' distance.

The rules took turns by the clock, every half second within one run of 15 to 28 s, in a build without link-time
optimisation. All but the last row are from one virtual machine of 8 cores, where a proxy held back what the peers sent.
The rate is 8,000 writes a second. The figures are p50 and p99, in ms.

| | Wait for the commit | Overlap (43ab4de) | **By distance** (3ab852a) |
|---|---|---|---|
| Loopback | 2.22, 3.74 | 2.30, 4.56 | 2.19, 3.74 |
| Every sync 2 ms slower | 11.8, 20.4 | 13.6, 22.7 | 11.7, 19.3 |
| 45 nodes, 1,000 writes a second a cluster | 11.0, 44.0 | 15.1, 46.8 | 11.8, 42.1 |
| 1 ms added to a round trip | 6.47, 9.36 | 5.81, 9.33 | 5.71, 8.77 |
| 4 ms | 14.5, 19.4 | 11.7, 15.1 | 11.7, 14.6 |
| 20 ms | 47.2, 52.6 | 43.8, 47.7 | 43.7, 46.7 |
| Five machines of 3 cores | 10.2, 19.5 | 8.97, 20.2 | 8.99, 19.7, with the rule for far followers forced |

Followers are *far* if the quickest of 64 commits took over two intervals, and over four times the leader's own quickest
sync. It looks at the quickest because a queue is empty now and then, and a distance never is. The verdict was right for
all batches in the rows from one machine, but for a tenth among the 45 nodes. Far away it costs batches: 13 requests
share one, where 26 to 69 did.

## What failed

- **We had planned on 1.5 ms,** which saved a fifth of the CPU while batches were cut by the clock alone. Since they
  [end with a block](disk-bytes.md), it saves 5%. Even 4 ms does not reach our target of a quarter of etcd's CPU, at
  twice the latency.
- The first trial of waiting for the batch before, among 45 nodes at 500 writes a second, halved the p99. Its repeat
  showed only 28 against 22 ms.
- **We guessed that this wait was why our lead over etcd shrinks on five machines.** It was an eighth of the p50 there,
  and none of the p99. A commit took 3.5 ms either way, and a write through a follower makes two more round trips, as in
  etcd.
- Four other rules for distance did no better:

| Also tried | |
|---|---|
| Always wait one interval at most | As good when far, but a p50 of 20.2 against 16.2 among 45 nodes, and 16.1 against 13.9 with the slow sync |
| Wait at most four times the leader's own sync | Nothing gained on five machines: 10.3 against 10.2 |
| Far, if every commit takes an interval more than two syncs | It took the slow disk for a distance: 16.1 against 13.9 |
| Not waiting at all when far | No quicker than one interval, with a third more batches |

## Decision

The interval is 1 ms, where latency is least. Whoever buys disks by the byte may prefer 1.5. A small batch waits for the
commit before it, because crowded machines are the usual case; on an empty one that costs about 0.1 ms. If the followers
are far, it waits one interval at most, and not eight.

On a crowded machine that is not enough, and [the leader also leaves gaps](crowded-machine.md).
