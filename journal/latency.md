# Taking needless work out of a write's path

## Problem

At 8,000 writes a second, our p99 was 6.3 times better than etcd's, and our target was 10. The p50 of 2.7 ms only just
met its own target, though a sync takes 0.14 ms.

## How we knew

We gave every write a timestamp at each stage, in a build without link-time optimisation (LTO). Medians, in µs:

| | 32 cores | 8 cores, faster ones |
|---|---|---|
| Outside the nodes: the generator, both trips, HTTP/2, and a node that reads no socket while it syncs | 600 to 660 | 380 |
| Forwarding | 260 to 300 | 90 |
| Waiting for a batch | 700 to 850 | 560 |
| From building the batch until the leader's write | 330 to 360 | 70 |
| The leader's write and sync | 220 to 280 | 160 |
| Four sends, the followers' writes and syncs, their acknowledgements | about 800 | about 540 |
| The way back to the follower | 180 to 200 | 90 |

Nothing waits for a tick, and no stage is large. On the slower machine the leader's thread was 74% busy besides its
syncs, and a batch took 1.4 ms, so each began when the last was committed. A write waits for up to one such turn and
then takes one, so **whatever is in a turn counts twice at the p99.** And each turn held work that no write needs. A
leader applied the old batch and built the new one *before* it sent the answers, and then served its sockets before it
wrote. A follower applied before it replied.

## Options

Two runs of one program differ by 10%, and the gains are smaller than that. So each variant was a switch that all nodes
turned by the clock, every 0.2 s within one run, and writes were sorted by when they ended. Each row includes those
above it. The figures are p50 and p99, in ms.

| | 32 cores, on a slow day | 8 cores |
|---|---|---|
| Before | 4.25, 7.47 | 2.13, 3.91 |
| Answers leave before the next batch is built | 3.74, 7.18 | 2.10, 3.82 |
| Applying is put off, for three steps at most, while writes wait for output | 3.35, 6.70 | 1.93, 3.49 |
| A batch is synced without a turn for the sockets first | 3.28, 7.24 | 1.89, 3.32 |
| A request that has waited 0.5 ms is never left for the next batch. **All kept** (e0533e0) | 3.29, 6.89 | 1.86, 3.22 |
| and batches overlap, none waiting for the last commit | 3.72, 8.25 | |

The p99 on 32 cores is mostly their host's noise. Overlapping lost on 8 cores too, by 0.04 and 0.21 ms. We take it that
more and smaller batches keep each thread from its sockets for longer, and meet at the disk. All this is on loopback:
across a network overlapping wins, and [there it is used](batching.md#across-a-network).

Sending a batch before the leader's own sync would take about 0.3 ms from each turn. We built it and took it back, because
[three torn copies of an entry that no node has whole are reported as a loss](sending-before-the-sync.md).

## What failed

These did not pay. The *fill* is the pattern that is written into each new segment in the background.

| Tried, on 8 cores | p99 without, with | |
|---|---|---|
| A batch is late after 1.25 ms, not 1.5 | 3.26, 3.07 | 5% more log, which the disk bytes cannot afford |
| Only requests younger than 0.15 ms are left behind | 3.26, 3.13 | 4% more log |
| The fill in writes of 64 kB, not 256 | 2.92, 3.00 | With checkpoints and removals in quarters too, 5.46 and 5.41 on 32 cores |
| A removed file shrinks by 256 kB at a time, not 1 MB | 4.14, 3.88 | Those are with a log of 400 MB, and a first run showed no gain. On a slow disk removals would fall behind |
| Starting a batch early if its block is nearly full | | In a model, no better for the same padding |

- **We guessed that the fill set the tail,** since a third to a half of the slowest writes were near one, against a
  sixth by chance.
- **We guessed that making and syncing a batch belonged in one step of the node.** The simulator's checker then lost
  sight of entries. So the server takes two steps in a row, and the node stays as it was.
- **A slow machine missed our target for [disk bytes](disk-bytes.md).** That run wrote 16.4 bytes for each byte, more
  than half of etcd's. A batch ended with its block only if it was on time (e0533e0), and there few were. Now a late one
  does too (0aff789), if that spares a third of a block or more. With each sync made 0.3 ms slower, a write takes 573
  bytes of log for 616, at the same p50 and p99.
- **Background work is not the answer either.** We looked at what the slowest 1% of writes were near, in one run of 90 s
  at 3ab852a on 8 cores, without LTO. A log of 300 MB made checkpoints and removals frequent.

| While any node is at | Share of all writes | Of the slowest 1% | p99 meanwhile, ms |
|---|---|---|---|
| Removing a file | 8% | 42% | 5.21 |
| A fill | 22% | 48% | 4.60 |
| A checkpoint | 33% | 54% | 4.42 |
| Scrubbing | 3% | 4% | 4.28 |
| A compaction (50 ms from its call) | 0.5% | 0.3% | 3.98 |
| None of these | 45% | | **3.59**, against 4.17 in all |

So with no background work at all the p99 would fall by a seventh, and it must fall by 30%. Removing files in steps of
256 kB was tried again, in turns of 9 s: 4.98 ms without and 4.92 with, and 5.30 with the fill in writes of 64 kB as
well. Neither was kept.

## Decision

The four changes of e0533e0 were kept. **The target was still missed.** With LTO on a quiet host, 3668ec2 had a p50 of
2.45 ms and a p99 of 4.42, where 02f2e74 had 2.72 and 4.7 on another such machine. That is less than the switches
showed, and only 7 times better than etcd's p99. CPU for a write was 298 µs against 278. The further steps may be why,
but that was not measured apart. At 592f208 the figures were 2.51 ms, 4.45 ms and 302 µs: no change. etcd's p99 was
42 ms that day, so the ratio reads 9.4.

What is left is the wait for a batch. It is up to 1.5 ms because a block of 4 kB takes 1 ms to fill with writes, and
padding is written twice on five disks. So the p99 can be traded for disk bytes, and we found no way to cut both.
