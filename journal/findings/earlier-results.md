# Earlier results

[The results](../../docs/results/README.md) are those of the current release. [Those of 0.2 and 0.3](#releases-02-and-03) are at the end of this page.
The other sections have the runs that [the results of 0.1](results-of-0-1.md) replaced, and the runs that failed. The simulator's are in [long-runs.md](long-runs.md), and the soak's in
[gaps-in-the-soak.md](gaps-in-the-soak.md).

## The rack drill

- **600 clusters of 1.5 GB on 167 machines, at 3668ec2,** before there were rack labels, and with no member down beforehand.
  The median first write took 0.78 s and the slowest 2.91, since three nodes had to wait for their permits. All were at
  their full rate after 6.02 s, and verified after 199. Sixty clusters of 2 GB at fb6c77e took 0.71 and 2.90 s.
- **Four busy clusters at bea45cf**, built with `--release`, before [the work on the first
  write](../first-write-after-an-outage.md). In ten outages with labels, the median and slowest first writes were 1.13
  and 1.72 s with seed 1, and 1.19 and 2.24 s with seed 2. In eight without labels they were 1.18 and 1.99 s.
- **Twenty outages of four busy clusters, at 592f208**, before there were rack labels, on 30 cores that other work kept
  full: `rack-outage --clusters 4 --outages 20 --patience 30s`. With seeds 1, 2 and 3, the median first write took 1.63,
  1.72 and 1.55 s, and the slowest 2.89, 3.13 and 2.70 s. The aim was then 3 s. The load was back at its rate within
  4.52, 7.03 and 4.52 s.
- **`rack-outage --clusters 4` exited with 1 at 3668ec2.** After it has watched the recovery, the drill starts the two
  nodes that never returned. By then each had missed 283 s of writes, about 1.3 GB, and it gave them 60 s. They had
  fetched nine tenths, at their share of the disk. Their clusters took writes throughout. The drill now [adds the time
  that the missed values take](changes-to-the-tests.md) at that share. The system was not changed. In the rerun they
  took 62 s. A machine's nodes pool their shares, so it is not shown that no system could have met the old limit.
- **A healthy neighbour** of four recovering clusters, at [the baseline](../baseline.md) (c72f318) with seed 1, had a
  usual p99 of 444 ms. During the recovery it was 1,950 ms, which is the clients' timeout, and it took 5,233 writes a
  second. The others' slowest first write took 2.38 s. At c6b7dd6 two runs [missed the limit](../the-neighbour.md) of
  twice the usual p99, with 2.5 and 6.3 times.
- **600 small clusters on one machine** [follow their host](../recovery-short-of-syncs.md#what-failed). On one that kept
  our processors waiting, an earlier build had a median of 14.4 s and a slowest of 20.0. Another run there had not
  reported when we stopped it after 240 s.

## Failover

At 508de9b, on 8 cores, the worst of three runs had a gap of 23 ms for a killed leader, 167 ms for a silent one, 190 and
236 ms for a silent rack without and with the leader, and 3.2 s for any two silent nodes without labels. Every limit was met.

## The busy machine

`caulk-lab failover --scenarios busy-machine --busy-for 10m` ran three times at daee5d4, built with `--release`, on a
virtual machine of 32 cores that did nothing else. **No run passed.** Our wrapper script lost most of the evidence: it
stopped a run after 720 s, and kept only the start and the end of a long output.

- **The first and third** had printed nothing when they were stopped. The host kept our processors waiting for 1,369 and
  3,266 s in all, against 63 s in the second run.
- **The second** took 693 s and exited with 1. We have the figures of five of its nine clusters. Each began with n1 as
  its leader, was offered 8,000 writes a second, and was allowed one election.

| Cluster | Short of CPU | Short of disk | Writes a second | Longest gap, s | Failed calls | Elections |
|---|---|---|---|---|---|---|
| 1 | n1 | n3 | 1,086 | **76.1** | 4,275,541 | 1 |
| 2 | n2 | n4 | 5,841 | 0.43 | 1,163,832 | 0 |
| 3 | n3 | n5 | 5,837 | 0.44 | 1,164,746 | 0 |
| 8 | n3 | n5 | 5,888 | 0.60 | 1,166,320 | 0 |
| 9 | n4 | n1 | 5,600 | 0.54 | 1,162,766 | 0 |

So either one of clusters 4 to 7 held more than one election, or one of clusters 1 to 7 failed a check: a wrong answer,
a lost write, or a watcher that was still behind at the end. Clusters 8 and 9 passed their checks, though the p99 of
their watch events was 61 and 71 s. Apart from the verdict, the run shows that a cluster whose leader is short of CPU
can go without a write for over a minute.

After [the fix](../starved-nodes.md), ten minutes at 9879570 passed: the four starved leaders were each replaced once, and no gap was over 445 ms.

## A full machine

`caulk-lab compare --scenarios full-machine --disk-space 20GB` at 27f5a7c, before [the gap between batches was
bounded](../crowded-machine.md#queueing-that-is-not-ours). The logs held 301 MB, and the 32 cores ran nothing else. Both targets were missed.

| Round | CPU for a write, µs: 27f5a7c, 0785927 | p50, ms | p99, ms | Cores that the host took |
|---|---|---|---|---|
| 1 | 145, 126 | 14.5, 569 | 36.6, 1,655 | 2.5, **18** |
| 2 | 141, 170 | 17.2, 15.4 | 163, 47.6 | 0.25, 0.17 |
| 3 | 157, 177 | 10.8, 10.6 | 31.1, 26.9 | 0.58, 0.03 |

## Cold starts

At fb6c77e, on another machine, all five nodes started cold and answered a read in 0.70 to 0.81 s with 2 GB of log, and
in 12.7 s with the large state. At 241efba they took twice as long, and a bit flipped in a checkpoint cost up to 272 kB, against a limit of 256. With the usual state
[that was the machine, and not the code](../replaying-at-a-start.md#how-we-knew).

## Beside etcd

- At 592f208, on 32 cores, caulk had a p50 of 2.51 ms, a p99 of 4.45 ms, 302 µs of CPU for a write and 15.1 disk bytes for a byte. It
  saturated at 106,200 writes a second. [The baseline](../baseline.md) had 3.36, 22.1, 400, 21.3 and 75,000, and etcd 5.76, 42, 1,304, 32.2 and 20,400.
- At 3668ec2, caulk's p99 at 8,000 writes a second was the same as at 592f208. etcd's was 30.7 ms, and the ratio 6.95.
  The ratio has moved only because etcd's figure did.
- Our targets for CPU (4 times better than etcd) and disk bytes (2 times) were both missed on a busy host at fb6c77e
  (3.76 and 1.97), and on a shared one of 8 cores at 36828d1 (2.15 and 1.75).
- On five machines of 8 cores each, at fb6c77e, with 8,000 writes a second for 55 s. Medians and ranges of three runs in
  turn:

| | caulk | etcd | Times better |
|---|---|---|---|
| p99, ms | 13.1 (12.8 to 13.4) | 21.4 (17.4 to 22.1) | 1.6 |
| p50, ms | 6.24 (5.79 to 6.33) | 6.75 (6.24 to 7.33) | 1.1 |
| CPU for a write, µs | 195 (186 to 197) | 1,088 (1,079 to 1,089) | 5.6 |

The newer runs differ from these mostly by their machines. In between, batches began to [overlap when followers are
far](../batching.md#across-a-network). Within one run on five machines, that took an eighth off the p50 and nothing off
the p99. With 4 ms between peers it took off 19% and 25%. It costs more batches, and so more CPU.

## The promises, from outside

The chaos run and the run on five machines also passed at 9ed88a2, before the last two fixes to `caulk recover`. There,
five machines also kept the promises under `bench --clients 3000`, at 17,619 writes a second with the outages included:
through a kill, a pause, a partition and two power cuts with damage.

## The first audit

At 92ae161 on one machine, and at 27f5a7c on five, an audit of 3.3 million calls found no promise broken. It took the documented limits
for granted: when one cluster was taken past a limit on purpose, 718 acknowledged writes vanished, and that was not counted. Its code was not
kept. [The present audit](results-of-0-1-promises.md) takes the promises at their word.

## Releases 0.2 and 0.3

This is the results page as release 0.3 had it. Each table names its commit: c6b479e7 and de39de99 have fixes since release 0.2, and the others are of 0.2.
The benchmarks ran on virtual machines with 32 AMD EPYC cores, 128 GiB and one disk, which ran nothing else. The programs are
plain release builds, without the package's profile-guided optimisation. Commands are `caulk-lab`'s, which [measuring.md](../../docs/results/measuring.md) describes.
A range covers three runs. **Bold** misses a target that we set beforehand. In no benchmark that finished did caulk lose a write or give a wrong answer.
The journal has every run, and what was not measured, [for 0.2](measuring-0-2.md) and [since](measuring-the-fixes.md).

### 0.2 and 0.3: a rack outage

At 7942c920. Every cluster loses power on three nodes of five, and they return with damaged files. No cluster refused needlessly.
Times are seconds from the nodes' start, with targets in brackets.

    rack-outage --clusters 4 --outages 10 --patience 34s
    rack-outage --clusters N --log-size 4MB --rate 10 --already-down 1 --patience 45s --lasting 5s [--keepers 2]

| Clusters on one machine | First write: median | Slowest | Full rate: median | Slowest |
|---|---|---|---|---|
| 4 with 2 GB of log and 8,000 writes a second, over ten outages | 0.19 | **2.5** (0.35) | 2.0 | **7.0, and once over 34** (2) |
| 200 small | 1.2–1.4 | **4.1–4.5** (4) | 2.3–2.6 | **8.2–9.0** (5) |
| 200 small, with keepers | 1.3–1.6 | 1.8–**3.0** (2) | 2.9–3.3 | 4.4–4.9 |
| 600 small (at c6b479e7) | 5.6–10.6 | **13.8–20.7** (8) | | 17.8–25.4 |
| 1 with a million keys (one run, at 98b5f4e9) | | 0.19 | | 7.0 (10) |

- With full logs, 36 of 40 recoveries took a write within 0.25 s, and 22 had their full rate after 2.0 s. The one that took over 34 s
  was left with three nodes and no keepers. In three outages of 0.1, on another seed, the slowest first write took 0.6–0.7 s and the full rate 42 s or more.
- **The rate does not always last.** With full logs, the worst p99 afterwards was 49 ms, against a usual 13. The small clusters ask for more
  syncs than the one disk can give, so many slow down again: for up to 7 s with 200, and 20 s with 600. With 600, some calls fail too.
- Returning nodes with full logs served watches within 11.3 s. Those runs ended before every log was verified.
- **Across a network it was slower.** On [five small machines](full-logs-on-separate-machines.md) with tunnelled links
  (`rack-share --clusters 1 --outages 10`), the median first write took 0.26 s and the slowest **4.1 s.** The slowest full rate took **28 s.**

### 0.2 and 0.3: one cluster, beside etcd and 0.2

At c6b479e7, in turn with 0.2 (6d2fffd3). Figures marked * are from b470872f. CPU and disk bytes are the sums of five nodes.

    compare --baseline OLD --scenarios steady,saturation --seconds 12 --log-size 250MB
    compare --scenarios leader-killed,leader-paused --seconds 5
    old-pages --duration 10s

| | caulk | 0.2 | etcd 3.5.1 |
|---|---|---|---|
| At 8,000 writes a second: p50, ms | 3.1–3.5 | 3.3–3.4 | 5.0–6.0 |
| p99, ms | 5.3–11.3 | 6.0–6.2 | 25–34 |
| CPU for a write, µs | 382–396 | 373–388 | 1,249–1,284 |
| Bytes written for a byte, with this short log | 18–20 | 20–26 | 23–24 |
| A node's memory, MB | | 160–177* | 905–943* |
| Peak, thousands of writes a second (target: 1.3 times 0.1's 103) | **97–111** | **98–108** | 21–22 |
| Pause when the leader is killed, ms | 23–28 | 24–27* | 1,035–1,172* |
| Pause when the leader goes silent, ms | 162–166 | 161–233* | 930–1,135* |
| Pages of lists a second, at revisions 10 s old (at 98b5f4e9) | | 375–420 | 171–189 |

With 10,000 watchers of one prefix (`fan-out`, at 85524ca3), events have a p99 of 114–184 ms. In 0.1 it is 7.2–8.5 s.

### 0.2 and 0.3: eight busy clusters on one machine

At b470872f, in turn with 0.1. Each cluster takes 8,000 writes a second, and its log is not yet full.

    cost --values json --seconds 8 --loads full:8,full:8

| The second load | 0.2 | 0.1 | Target, times 0.1 |
|---|---|---|---|
| p99, ms | 18–20 | 23–26 | 1 |
| CPU for a write, µs | **180–194** | 238–239 | 0.8 |
| Bytes written for a byte | 13.1–13.2 | 13.2 | 1 |
| Bytes read for a byte | **2.2–2.3** | 2.6 | 0.35 |

In the first load, 0.2 writes 19.5 bytes for a byte, because new nodes prepare spare segments.

### 0.2 and 0.3: two of five nodes fail

At c6b479e7, with 8,000 writes a second. No call failed. [The columns](../../docs/operating/keepers.md) assume different things of disks.

    failover --cures none,keepers,rack,no-window --scenarios rack-silent,leaders-rack-silent,one-returns-damaged --watch 8s
    failover --cures keepers --scenarios three-rebooted-in-turn

| Milliseconds | Default | Two keepers | `--survive-power-loss-of rack` | `--fsync-window 0` |
|---|---|---|---|---|
| Pause when two followers go silent | 3,053–3,088 | **3,067–3,098** | 3,111–3,128 | 1,039–1,081 |
| The p99 afterwards | 2,130 | 2,130–2,245 | 6.0–6.9 | 6.4–8.1 |
| Pause when the leader and a follower go silent | 4,510–4,580 | **3,208–3,231** | 2,434–2,568 | 382–404 |
| Three lose power, and one returns damaged: first write | 2,076–2,090 | **2,176–2,199** | 2,192–2,229 | 182–212 |

Keepers miss their targets because [their gates](../../docs/operating/keepers.md#gates) must open first, and their p99 includes the slow writes until then.
With keepers, three voters can be rebooted in turn with no write slower than 31 ms.

### 0.2 and 0.3: large states

One run each, with 8,000 writes a second. The cold start comes just as a checkpoint begins, which is the worst moment, and uses `--verify-on-start tail`.
The first column had three nodes, at 98b5f4e9. The others had one, at b470872f, and [a quicker filling](measuring-0-2.md#large-states).
Two or three of these runs shared the machine.

    full-log --nodes N --keys KEYS --value-bytes BYTES [--hurry]

| Keys | 1M of 430 B | 1M of 2 kB | 10M of 100 B | 4M of 2 kB |
|---|---|---|---|---|
| Cold start until every value is in memory, which the first write waits for, s | 10 | 20 | 11 | 28 |
| p99 during a checkpoint, ms | 8.0 | 7.9 | 7.3 | 14 |
| p99 between checkpoints, ms | 12 | 9.1 | 12 | 23 |
| A node's peak memory, GB | 1.2 | 2.7 | 3.2 | 10.7 |
| Bytes that a node writes for a byte | 2.2 | **2.7** (2.2) | | |
| Its disk traffic, MB/s | 10.5 | 53 | | |

One machine cannot hold the steady state of 16 GB. But one node loaded it, wrote a checkpoint, restarted, and was backed up and restored, in at most 19.9 GB of memory.
The backup took 116 s, and the restore 45 s and a first start of 69 s (`full-log --trials backup --keys 8000000 --value-bytes 1982`, at 7942c920).

### 0.2 and 0.3: faults

At de39de99, [`caulk-lab sim`](long-runs.md#after-the-fixes-since-02) ran 15,600 fresh seeds, with **0.59 million** crashes (target: 2 million).
14% ended in a refusal or loss that [the limits](../../docs/operating/limits.md) excuse. 332 of them lost a write, and 322 of those were `ragged` blackouts, in which any number of disks may drop syncs.
Ten more failed. In four, a report of loss ended without its entry, and in four the cluster took no write for 30 s. In one, writes stayed slow, and in one a stall was charged to a lease.
None of 400 simulated rack drills needed a person.

When all five disks drop up to 1.9 s of syncs under load, about 2% of blackouts lose a write in silence. [Other kinds of blackout](../stamps.md#every-row-at-c6b479e7) range from none to all.

Over 350 [planted bugs](bugs-that-survived.md) check the tests. Checks on real processes find promises broken as [the known issues](../../docs/operating/known-issues.md) say.
