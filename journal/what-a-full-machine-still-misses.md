# What a full machine meets, and what it still misses

**On a steady disk of 1 GB/s, 45 busy nodes met every limit in one run. On a real disk that varies, the rate still dips once or twice.** Three things are worse than in 0.3:
a machine holds 12 clusters and not 14, a node without its index serves watches later, and the drill with 600 clusters runs out of threads. We tried two changes, and kept neither.

## Method

The machines were virtual, with 32 AMD EPYC cores, and ran nothing else. Unless a row names another build, the nodes are those of 5d6fa5e9, and 0.3 is a1487ebf. **Each row is one run,** where the targets ask for three.
"Waited" is how many seconds the processors waited for their host. A pair of p99s is the usual and the later one, of the cluster that came nearest to its limit. No run that ended lost a write or gave a wrong answer.

## The targets

| Target | Must | Result | |
|---|---|---|---|
| Slowest first write | 1 s | 0.28 to 0.48 s. It was 1.5 and 2.5 s when the host took a quarter of the cores | Met on a steady host |
| Slowest full rate | 4 s | 1.0 to 2.0 s after a long outage, and 4.01 s after a short one. It was 4.5 to 9.6 s when the host took cores | Met after a long outage, and at the limit after a short one |
| Later falls | None | None on a disk of 1 GB/s. One or two on the real disk, where 0.3 had over 70 | **Missed** |
| The p99 afterwards | Twice the usual, and 150 ms | 38 ms on a disk of 1 GB/s. 88, 97 and 199 ms on the real one | **Missed** in two runs of those four |
| The rack holds three, two or one of a cluster | The same | Our only run lost a fifth of its cores | **Not shown** |
| The rate lasts on 500 MB/s | Full rate in 10 s | 5.0 s, but two falls of a second, and a p99 of about 100 ms ([milestones](milestones.md#what-it-gains)) | **Missed** |
| It lasts on a disk that halves | The same | 5.0 s, no fall, and a p99 of 64 ms after 29, with logs of 500 MB and an earlier build ([sharing the disk](sharing-the-disk.md#on-a-full-machine)) | No fall, but the p99 is **missed** |
| Every log is verified | Within 1.5 times what is spare | 1.38 times | Met |
| The most clusters under 50 ms | Aim at twice as many | 12, where 0.3 holds 14 | **Missed, and worse** |
| Four clusters of 2 GB | No slower than 0.3 | The same, but for a node without its index | Met, but for that |
| 600 small clusters | No slower than 0.3 | The drill does not start | **Missed** |

## Nine full clusters

    caulk-lab rack-outage --clusters 9 --busy 9 --log-size 1GB --trace FLAGS

| Flags | Build | First write, s | Full rate, s | Falls, and their seconds | p99, ms | Waited |
|---|---|---|---|---|---|---|
| `--dark 60s --disk 1GB --warm-up 20s`, in memory | | 0.28 | 1.0 | 0 | 25, 38 | 5 |
| `--dark 60s` | 43a97350 | 0.44 | 2.01 | 1, 1 | 35, 97 | 66 |
| | 43a97350 | 0.40 | 1.50 | 1, 3 | 39, 199 | 9 |
| `--dark 5s` | | 0.48 | 4.01 | 2, 2 | 110, 88 | 71 |
| | 43a97350 | 2.50 | 9.56 | 29, 31 | 733, 639 | 566 |
| | 43a97350 | 1.45 | 4.53 | 16, 16 | 1,466, 1,810 | 829 |
| `--dark 60s --down 3,2,1` | 43a97350 | 0.39 | 9.04 | 8, 11 | 217, 257 | 1,068 |

The last three runs missed 150 ms before anything had failed. In the last, the clusters with three, two and one in the rack had their full rate after 2.0, 9.0 and 5.5 s.

### The dip after the full rate

In both runs of 43a97350 with a long outage, it came half a second after the full rate, in a cluster where a returning member had a misplaced write. The p99 of that second was 319 and 1,303 ms.
The run on the steady disk had no dip. After the short outage, two clusters dipped, 3.5 and 4.0 s after the power's return. They still took 92 and 101% of their writes, but with a p99 of 370 ms.
One of them had a member with a misplaced write and two lost segments. That member had its index only after 2.1 s, and served watches after 4.2.

**We did not find the cause.** Those two dips came just as the returning nodes began to serve watches, after 3.8 to 4.3 s. The drill counts late events as a dip too, and does not say which was late. That is the next thing to record.

| Lead | What we found |
|---|---|
| Keep a ready segment across a restart | A segment in stock is kept already. A spare under its temporary name cannot be told from a trimmed segment, and a misplaced block of it could hide an entry, so a start empties it. Over the first 30 s the log's own thread wrote 186 MB/s on the steady disk, as it did later. On the real one it wrote 206 against 185, the clients' backlog included. Not built |
| Begin no checkpoint during a backlog | That is [the rule already](sharing-the-disk.md#the-design), unless the checkpoint is urgent or overdue. Checkpoints wrote 34 and 36 MB/s in the first 30 s, and 53 and 24 later. We changed nothing |

Those are means over 30 s, so they do not rule out that a burst in one second causes the dip.

### Verifying

In the run on the steady disk, the last returning node had verified its files after 47.2 s. They had scrubbed 23.7 GB. The log took 186 MB/s, checkpoints 113 and the fill 9, which left about 690.
At that rate the scrubbing would take 34 s, so it took **1.38 times** as long. If only the log is taken off, it is 1.62 times. The disk moved its whole 1 GB/s from the third second on,
and the rest went to loading the states and to repairs. On the real disk, scrubbing got 366 MB/s, and no cluster was verified within 38 s.

## The most clusters

    caulk-lab cost --log-size 128MB --loads full:6,full:8,full:10,full:12 --caulk PROGRAM

One program drove both builds, on the real disk. The last three rows are from a second machine. The processors waited for 3 to 6 s in each run.

| Clusters at 8,000 writes a second | 0.3: p99, ms | µs for a write | Now: p99, ms | µs for a write |
|---|---|---|---|---|
| 6 | 15 | 191 | 18 | 236 |
| 8 | 22 | 206 | 18 | 243 |
| 10 | 24 | 197 | 31 | 224 |
| 12 | 35 | 180 | 49 | 197 |
| 12, as the first load of its run | 241 | 150 | 219 | 196 |
| 14 | 38 | 166 | 76 | 179 |
| 16 | 573, at 93% of the rate | 138 | | |

We cannot explain the row that is bad for both. This is a steady load with no outage, so sharing the disk has little to win in it.

**The limit that we meet is the processors.** With 14 clusters the nodes use 19 cores and the clients 8. Twice 0.3's count would need about 40 for the nodes alone. A write costs 8 to 31% more than in 0.3.
We profiled one cluster of each build on a busy machine, and no function stood out. The nodes' threads ran 1,720 times a second against 1,340, with 13% more time, and the thread for writes took 1% of all.
So the guess is more and smaller steps since [writes were numbered](numbered-writes.md). The rack's drill, below, shows no such gap, and we do not know why.

## Four clusters: two regressions that were none

[An earlier comparison](findings/measuring-the-lost-rack.md#four-clusters-of-2-gb) had later first writes, 13% more CPU, and watches after 11 and 12 s.

    caulk-lab rack-outage --clusters 4 --patience 16s --lasting 10s

| Build, and its warm-up | First write, s | Full rate, s | Watches, s | Falls | p99, ms | Nodes' cores before; after | CPU, s | Waited |
|---|---|---|---|---|---|---|---|---|
| 0.3, 8 s | 0.26 | 2.5 | 3.7 | 0 | 23, 36 | 9.3; 9.0 | 1,004 | 4 |
| Now, 30 s | 0.21 | 2.0 | 3.7 | 0 | 20, 31 | 9.3; 8.7 | 1,201 | 2 |
| Now, 11 s | 0.27 | 3.0 | 3.7 | 0 | 51, 34 | 9.1; 9.2 | 908 | 12 |

**The CPU was the drill's own.** Its warm-up has grown from 8 to 30 s, and 22 s of this load cost about 280 s of CPU. The first writes differ by less than two runs of one build do.

### A node without its index

The late watches did not come back by themselves. A node whose index is damaged must read a checkpoint and all the log after it, and the drill's damage sometimes hits an index.
So we deleted one returning node's index in the dark, with the files in memory and a warm-up of 11 s, or 0.3's 8. That node then read 117 MB.

| Build | It serves watches, s | The others do | First write, s | Full rate, s | Falls | p99, ms |
|---|---|---|---|---|---|---|
| 0.3 | 5.6 | 3.6 | 0.18 | 2.0 | 0 | 11, 16 |
| Now | **7.1** | 3.7 | 0.19 | 2.0 | 0 | 13, 26 |
| With all loading as urgent work ([the patch](loading-urgently.patch)) | 9.3 | 2.6 | 0.85 | 3.0 | 3 | 14, 148 |

**Loading does not queue behind scrubbing,** which moved 0.1 GB in all those 18 s. It yields to the logs. The spare rate was 6 MB/s while the clients' backlog drained. It fell again to 26 in the fifth and sixth seconds, and the node read only 2 MB in the sixth.
We take those later dips to be the returning nodes all filling a segment at once. A warm-up of 30 s leaves about 100 MB more to replay, which could make 11 s. But the damage of those runs was not kept, so that is a guess.

**Our guess that loading yields too much was wrong,** or this is not its cure. As urgent work, the other nodes' replays went first too, the clients suffered, and the one node was later than before.

## 600 small clusters run out of threads

    caulk-lab rack-outage --clusters 600 --log-size 4MB --rate 10 --already-down 1 --patience 45s --lasting 5s --seed 8402

With 0.3 the first write took 5.2 s at the median and 12.9 s at most, and the full rate 14.9 s. The rate then fell 338 times, and no cluster refused needlessly.

Now the drill ends once its 3,000 nodes are founded, since it cannot start a thread. The machine allows 32,768 tasks. Each node has gained a thread for its log's writes, and 0.3 only just fitted.

| | Threads of a light node, among 10 clusters | With 600 clusters |
|---|---|---|
| 0.3 | 10.4 | It runs |
| Now | 11.3 | It does not |
| Free memory is returned by the thread that the pool keeps anyway, every 4 s | 10.3 | It does not: the machine had 32,640 threads |
| The same, every 6 s ([the patch](one-thread-fewer.patch)) | 10.1 | Not tried |

So the one thread is not all. Three of a node's threads are the pool's, and more of those probably live while thousands of nodes are founded on a busy disk. The patch has had no tests, and we left it out.
A machine with 45 nodes is far from this limit. But **we do not know whether hundreds of small clusters recover as quickly as with 0.3.** By these counts, 500 would fit.
