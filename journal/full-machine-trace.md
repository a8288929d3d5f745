# Why a full machine falls below its rate

**The rate falls when all 45 nodes write their checkpoints together, and nothing makes that work give way.** The scrubber is not needed for a fall.
The extra bytes that we saw written after an outage were mostly the drill's own doing. [The cure](sharing-the-disk.md) came later.

## The problem

Nine clusters at 8,000 writes a second are 45 nodes on one disk. After an outage they were back within seconds, and then fell below their rate, in all of eight runs.
The disk then wrote 430 MB/s and read as much, where `caulk-lab cost` had written 250 and read little. We had only the kernel's totals, and guesses.

## Method

    caulk-lab rack-outage --clusters 9 --busy 9 --log-size 1GB --dark 5s --seed 91505 --trace

The nodes now count their calls by purpose, and the kernel's totals agree with those to within about 20 MB/s. The product's disk path was that of release 0.3. It ran in a release build, on
virtual machines with 32 AMD EPYC cores and ext4 that ran nothing else. [The patch](full-machine-trace.patch) has the switches and the scripts. Most runs had several outages on the same clusters,
with the same damage and one switch each. **Each switch was tried once in each setting,** so a small difference means nothing. No run lost a write.

A *bad stretch* is a second of one cluster, between 5 and 30 s after the power's return, with a p99 over 250 ms or under 7,000 writes a second. Until a cluster has its full rate, stretches are half seconds.
The machines' processors waited for their host for 2 to 58 s in a run, out of 4,400 to 18,700. In the first run on the real disk it was 58, and in the run at 700 MB/s 28.

## Where the bytes go

In MB/s on the real disk, with calls a second in brackets. The last two columns are of logs that were filled with values of the load's sizes (`--fill-like-load`).

| Purpose | Large values, before any outage | Like the load, the first 25 s | The same, the next 45 s |
|---|---|---|---|
| Log, written | 197 (4,900) | 226 (4,300) | 197 (4,700) |
| Fill, written | **224** (860) | 63 (340) | under 1 |
| Fill, read to see what needs it | under 1 | **110** (420) | **121** (460) |
| Checkpoints, written | 87 (280), in a wave | 43 (140) | 46 (150) |
| Checkpoints, read back | under 1, not yet | 43 (200) | 46 (220) |
| Index, written | 8 (36) | 7 (30) | 7 (30) |
| Metadata, written | 2 (460) | 2 (460) | 2 (450) |
| Values, read into memory | | 119 (750) | |
| Replay | | 15 (93) | |
| Start, newest log and witnesses' checks | | 23 (130) | |
| Repair and catching up, read by peers | | 10 (59) | |
| Scrubbing | | 35 (170) | 165 (830) |
| The device: written, and read | 540, and under 1 | 356, and 357 | 267, and 332 |

- **430 against 250 was no effect of the outage.** The drill fills its logs with values of 200 kB, and `cost` with values like the load's. A recycled segment needs its fill wherever it held no header.
  So the drill writes every byte twice until the load has replaced the whole log, which takes 230 s, and it does so before the outage too. A user with large values pays that for good.
- **A restart does cost some fill, once.** The segments that waited to be recycled are deleted, and the stock is made of new files: 63 to 71 MB/s over 25 s.
- **A restart also loses the maps of headers.** Every segment is then read before it is recycled, for a whole turn of the log. That is 121 MB/s, nearly as much as the scrubber gets.
- **The faulty disk added 160 to 180 MB/s of reads,** since it read each block before it wrote it. [It no longer does](harder-drills.md#what-was-wrong-with-the-drill).
- **Checkpoints come in waves.** Every 25 s or so, 45 nodes write 1.1 GB and read it back, within 3 to 10 s and at up to 650 MB/s.

## Why the rate falls

On the real disk, every p99 over 250 ms after the first 10 s came during such a wave or just after it, in seven outages. Fills come in waves too, of up to 550 MB/s. Most waves passed unnoticed, since that disk's speed varies. It varies too much to judge a switch by:

| Bad stretches of about 220, real disk | As it is | No scrubbing | The faulty disk's reads put back |
|---|---|---|---|
| Large values | 31 | 9 | 13 |
| Like the load | 2, and 0 | 60 | 30 |

So the switches were judged on the drill's own disk, with the data in memory. It gave 1,000 MB/s until the power's return, and 700 from then. The logs were filled like the load, and the usual p99 was 23 to 25 ms.

| Switch | Bad stretches | Median p99, ms | Worst p99, ms | Checkpoints written, and scrubbing, MB/s |
|---|---|---|---|---|
| None, first | 173 of 306 | 266 | 3,064 | 43, 41 |
| None, last | 79 of 212 | 25 | 2,638 | 43, 36 |
| No scrubbing | 56 of 208 | 27 | 602 | 43, 0 |
| No checkpoints | 3 of 215 | 24 | 324 | 0, 49 |
| Each checkpoint begins up to 15 s late | 4 of 222 | 25 | 438 | 32, 85 |
| On the whole machine, one call of fill and one of scrubbing, checkpoints or index at a time | 0 of 212 | 23 | 237 | 18, 27 |
| Those three pause while the node's writes of the log take over 3 ms | 2 of 215 | 66 | 340 | 43, 46 |
| That, and late checkpoints | 13 of 227 | 25 | 549 | 15, 34 |

The waves do not come at the same second in each outage, and a wave is worst while the clients' backlog lasts. With one call at a time, the only wave came after that, so this row is flattered.
The pauses met two waves, one of them early, and wrote as much as the baseline. But they held the p99 at 66 ms, so 3 ms is too generous. Late checkpoints put some work beyond the time that was measured.

**A fall feeds itself.** With large values, the disk was slowed from 1,000 to 500 MB/s, 20 s after the return. The p99 had been under 64 ms for the 13 s before. Afterwards the log's writes went from 9,300 a second to 390,
and each write and its sync took 80 ms. The rate had not come back 50 s later. The scrubber still took 98 MB/s, since the budget believes in 900.

At 500 MB/s from the start, even logs like the load's were never at their full rate in 32 s: 450 bad stretches of 450. Segments came too late, so the nodes filled them on their own threads, at 26 to 65 MB/s.
Neither no scrubbing, nor one call at a time, nor the pauses changed that. The machine was already behind before these outages, after a warm-up of only 11 s. Still, the sum is against them:
log, checkpoints and reading for the fill take 420 MB/s, and the return needs about 7 GB besides. **At that speed, giving way is not enough, and bytes have to go.**

## The processors in the dark

| Cores | Before the cut | In the dark | With `--down 3,2,1`, in the dark |
|---|---|---|---|
| The nodes of the rack | 6.6 to 8.4 | 0 | 0 |
| The survivors | 5.6 to 7.1 | 6.9 to 7.5 | 11.1 |
| The drill's clients | 6.2 to 6.6 | 6.1 to 6.2 | 6.8 |
| The whole machine | 18.5 to 23.3 | 12.4 to 13.1 | 17.2 |

So a little over half is the survivors'. Each uses 0.4 of a core while it commits nothing, as much as under the full load. It then has the calls of five nodes' clients to share with one other, but we did not profile it.
The clients have nine threads for those 6.5 cores. They may be part of the usual p99, which is 23 ms here and 9 to 17 ms for a lone cluster, and they will limit a search for the most clusters.

## Our guesses

| Guess | Verdict |
|---|---|
| Large requests fill the queue in front of the log's syncs | Right on the drill's disk, which is built that way. On the real one we saw only that falls and waves coincide |
| The added reads are the first scrub | Mostly wrong. In the first 25 s it read 17 to 72 MB/s. Values, the fill's reads and the faulty disk were each more |
| The added writes are fill that a restart no longer recycles | Right for about 65 MB/s and 25 s. The rest was the drill's large values |
| Clusters that start together checkpoint together | Right, and it is the cause that matters most |
| The usual p99 was spoiled by the filling's checkpoints | Wrong. Waiting for those left it at up to 578 ms, and a warm-up of 30 s gave 23 to 34 |

## What to build, in this order

1. **Make background work give way to the log, and bound it for the whole machine.** Each helped alone. Steer by a delay near the disk's own, and leave a floor. Loading values, at 120 to 180 MB/s, must take part: no switch here touched it.
2. **Let only a few nodes of a machine write a checkpoint at once,** and none while clients have a backlog. A turn in the ledger is better than a random delay, since a late checkpoint keeps old versions in memory and holds up trimming.
3. **Keep the maps of headers across a restart.** The first scrub reads every segment anyway, but newest first, and recycling wants the oldest. That spares 121 MB/s.
4. **Recycle the trimmed segments that a restart finds,** which spares 1.7 GB just when the backlog needs the disk. They are deleted because they cannot be told from spares, so this needs a safe way to tell.
5. **Write fewer checkpoints, or read them back later.** They are 92 of the 300 MB/s that a steady machine moves.
6. **Never fill a segment on the node's thread.** A late segment is what turns a slow disk into a stall.
7. **Then give the scrubber what is left.** It got 165 MB/s of a disk that had about 580 to spare, and no cluster was verified within 70 s. At 580, the 27 GB would take 47 s.

Judge each step with `--disk 1GB,700MB@0s` and `--disk 1GB,500MB@20s`, with and without `--fill-like-load`. Large values need 420 MB/s for the log and its fill alone,
so with them a disk of 500 MB/s cannot keep the rate until segments need no fill.
