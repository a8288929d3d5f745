# A fleet through a rack outage

Many clusters lose power on three nodes of five at the same moment. Those nodes come back damaged, and some never do.
How soon does each cluster take a write again? [measuring.md](results-of-0-1-measuring.md#the-rack-outage) describes the drill.
The racks are labelled and the cut is silent, except in the runs at 592f208 and before. Those were of the drill that is
now `--no-labels`.

Times are in seconds, from the start of the node that makes a cluster's recovery possible. *Full rate* is when the load
is back at its rate, and *all verified* when every log has been read and repaired. The returning nodes were held to
22 MB/s of disk and 28 MB/s of network each, pooled on each machine. That is their share of our reference machine of 45
nodes. **No run on this page lost a write, gave a wrong answer or refused needlessly.** Every run on these commits is
listed, except [those that newer ones replaced, and one that
failed](earlier-results.md#the-rack-drill).

## 600 clusters on real machines

![Clusters serving, against seconds since the power was cut](results-of-0-1-rack-outage.svg)

    caulk-lab rack-share --clusters 600 --log-size 1.5GB --already-down 1 --patience 240s

One run of `cargo xtask dist`'s build at 27f5a7c, on 167 machines with 18 nodes each. 32 members were down beforehand. The power came
back at 5 s.

| Clusters | How many | First write: median, slowest | Limit (aim) |
|---|---:|---|---|
| That had all five members | 563 | 0.69, **1.75** | 1.5 (1) |
| That had a member down already | 31 | 0.78, 2.82 | 3.5 |
| That were right to refuse | 6 | | |

**One cluster missed the limit, by a quarter of a second.** Two of its three nodes returned, and each had lost two segments of
16 MiB. [A node must fetch what it lacks before it votes](../first-write-after-an-outage.md). The next slowest of the 563 took
1.28 s, and all the others met the aim. All were at their full rate after 4.0 s, and all verified after 180 s.

- The three slowest of the 31 took 2.7 to 2.8 s, since they had to [wait 2 s for
  permits](../../docs/internals/versions.md#what-older-versions-have-left). The other 28 took under 1 s.
- The refusals were staged. In five clusters the drill ruined every copy of an entry, and they reported it. In the sixth, none
  of the three nodes returned.
- Four clusters carried 8,000 writes a second, the next 4,000, then 2,667, and so on down to 13: 79,471 in all.
- The machines were virtual, and their network was tunnelled. The 25 with the busiest nodes had 8 cores, and the rest 3.

### Thirty clusters, each at the full rate

    caulk-lab rack-share --clusters 30 --busy 30 --patience 60s

One run of the same build, on 30 machines of 8 cores with five nodes each. Every cluster had 2 GB of log and took 8,000 writes
a second. The slowest first write came after 0.87 s. The load counts as back at its rate once the p99 of writes and events is
near its usual too.

28 clusters were back within 2.5 s. **Two missed the limit of 5 s, with 5.02 and 5.52 s.** Each had a node that had lost two or
three segments, and that clients called while it fetched them. The run ended before the logs were all verified.

### With members down beforehand, and switches that die first

    caulk-lab rack-share --clusters 600 --log-size 4MB --rate 10 --already-down 1 --switch-first 8s --patience 60s --seed 27

At a0d5c1f, on 28 machines of 8 cores, with labels and a silent cut. 23 members were down before the outage. The median cluster
took a write after 0.78 s, and the slowest after 3.04 s. The three slowest each had a member down already. No write was lost,
and no cluster waited needlessly. Seven refused rightly.

## Four busy clusters on one disk

Each has 2 GB of log and takes 8,000 writes a second, so [bytes are what is
short](../recovery-short-of-bytes.md).

At f123bbc1, three runs of `caulk-lab rack-outage --clusters 4 --patience 34s` on 32 cores had their slowest first write after 0.50, 0.23 and 0.25 s, and
the full rate after 2.51, 2.51 and 2.01 s. [The journal](../the-least-that-a-return-needs.md#what-it-came-to) has 200 small clusters too, with keepers and without. The figures below are older.

Each row is `caulk-lab rack-outage --clusters 4 --patience 30s` with these flags, at 9879570, on a virtual machine of 32
cores that did nothing else. The twenty outages with labels were two runs of ten, each on fresh clusters. Eight were run
without labels.

| Flags | Racks, and the cut | First write: median, slowest (limit 2 and aim 1, with labels) | Back at 8,000 a second (limit 30) |
|---|---|---|---|
| `--outages 10 --seed 1` | Labelled, silent | 0.61, 0.84 | 3.51 |
| `--outages 10 --seed 2` | Labelled, silent | 0.59, **2.03** | 3.01 |
| `--outages 8 --seed 1 --no-labels` | No labels, and connections close | 0.67, 1.23 | 2.51 |

**The limit of 2 s is missed once, by 0.03 s.** In that outage all three of the cluster's returning nodes had lost a segment
or more, so [each had to fetch before it could vote](../first-write-after-an-outage.md). The next slowest with
labels took 1.06 s, and all others met the aim. The runs ended before the logs were all verified.

Two harder cases were last run at 592f208, on 30 cores of a virtual machine that other work kept full for most of the
time. Each row is `caulk-lab rack-outage --clusters 4` with these flags. `--worst-case` brings back only one node, which
lacks three segments. `--naive` verifies everything first, with no budget.

| Flags | Seed | First write: median, slowest (limit 10, aim 3) | Back at 8,000 a second (limit 30) |
|---|---|---|---|
| `--worst-case --patience 15s` | 1 | 3.37, 3.94 | 6.02 |
| | 2 | 3.29, **5.06** | 6.02 |
| | 3 | 3.31, 4.11 | 6.02 |
| `--naive --patience 130s` | 1 | 95.9, 97.1 | 116 |
| | 2 | 95.6, 96.8 | 111 |
| | 3, at 241efba | 95.7, 97.1 | 113 |

With no flags, the drill watches until all is verified and repaired. At 3668ec2 that took 278 and 274 s, under the full
load. The naive way verifies in 100 s, but takes no writes until then.

### A healthy neighbour

With `--bystander --patience 30s`, a healthy cluster shares the disk. Its p99 during the recovery must stay within twice
its usual. Builds took up to three other cores during the first two runs.

| Seed | Its usual p99, ms | While the others recover | Its writes a second | The others' slowest first write, s |
|---|---|---|---|---|
| 1 | 104 | 41 | 7,958 | 1.72 |
| 2 | 34 | 37 | 7,951 | 1.77 |
| 3 | 322 | 41 | 8,008 | 2.62 |

The limit is met, but go by the 34: against that, the three rose 1.1 to 1.2 times. The usual p99 is taken over 4 s, and
in the other two runs the real disk was slow for one of those. Such a stall in the 30 s of recovery would fail the
drill, and [earlier runs did miss the limit](../the-neighbour.md).

## 600 small clusters on one machine

`caulk-lab rack-outage --clusters 600 --log-size 4MB --rate 10`, at 592f208. That is 3,000 processes on 30 cores and one
disk, which the load alone nearly fills, so [syncs are what is short](../recovery-short-of-syncs.md). The
times depend much on the host.

| Seed | First write: median, slowest (limit 30) | Full rate | All verified | Correct refusals |
|---|---|---|---|---|
| 1 | 6.65, 11.6 | 12.0 | 14.2 | 6 |
| 2 | 7.02, 13.5 | 13.8 | 14.0 | 5 |
| 3 | 9.49, **15.6** | 15.8 | 21.4 | 5 |

An idle cluster of five took 0.18% of a core on its busiest node and 0.08 to 0.09% on the others, in under 12 MB each.
That was over 60 s on a busy machine. The limits are 0.2% and 20 MB.

## After the fixes

All of the above precedes [the fixes](../bugs) that made three nodes commit only what has aged. Since then only a small drill has been run, at 3721c492, once each:
`caulk-lab rack-outage --clusters 40 --log-size 4MB --rate 10`. The host took over half of the CPU. With 600 clusters, founding had reached 107 after five minutes, and was stopped.

| | First write: median, slowest (limit 30) | Full rate | Lost writes, or refusals |
|---|---|---|---|
| Labelled | 2.4, 8.9 | 10.5 | None |
| `--no-labels` | 2.8, 8.8 | 12.9 | None |

## What 1,200 clusters would need

At 8,000 writes a second each, on 134 machines of 45 nodes. This is arithmetic on [small runs](results-of-0-1-performance.md), with no margin. Cores,
disk writes and disk reads are of 45 nodes on one machine at 92ae161, with short logs. Disk space and network are of older builds.

| | Seen | For 6,000 nodes | For a machine of 45 |
|---|---|---|---|
| Cores | 171 µs a write, over five nodes. A cluster alone has smaller batches, and takes 258 | 1,650 | 12 |
| Memory | 12 MB a node when idle and empty, and 136 MB when busy. Up to 280 MB with the drill's layers | 0.8 to 1.7 TB | 6 to 13 GB |
| Disk space | 2.4 GB a node, and up to 125 MB that waits to be recycled | 15 TB | 115 GB |
| Disk writes | 5.7 MB/s a node | 34 GB/s | 255 MB/s, or 22 TB a day |
| Disk reads | 5.3 MB/s a node, most of it to recycle segments | 32 GB/s | 240 MB/s |
| Network | 4.9 MB/s received from peers, by the average node | 29 GB/s | 1.8 Gbit/s each way, besides clients |

These runs suggest how to place nodes:

- Put at most two nodes of a cluster in one rack, and one on a machine. Then a rack's outage leaves a majority.
- Give all nodes that share a disk the same `--run-dir`, or they do not share a budget.
- Set `--recovery-budget` to nine tenths of the disk's rate. Clients' writes count against it first.
- Bring back two nodes of a cluster if you can. Four elect a leader at once, and three first wait out the fsync window.
- Give clients every node's address. One that is still loading its state sends watchers to the others.

## Missed, or not shown

- **The limit of 1.5 s** was missed by one of the 600 clusters, **that of 5 s** by two of the thirty, and **that of 2 s** by one
  of the 80 recoveries of four busy clusters. Each time, a node had to fetch whole segments.
- **The aim of 3 s** for `--worst-case` was missed. Reading 10 MB and fetching 50 MB within the budget already takes
  3.0 s.
- A neighbour's p99 on a disk that is slower than the budget was told, or that other programs use. The budget bounds
  bytes, and does not see that.
- An outage of 45 nodes on one real disk, and more than thirty clusters at the full rate.
