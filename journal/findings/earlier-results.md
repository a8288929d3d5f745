# Earlier results

[docs/results](results-of-0-1.md) keeps one current result for each claim. These are the runs that newer ones
replaced, and the runs that failed. The simulator's are in [long-runs.md](long-runs.md), and the soak's in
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
