# Returns on a quiet machine, 0.4 against 0.5

**Members that were away now give their clusters the full rate after 2 s, where 0.4 took 8 to 12, and they vote in a third of the time. But the rate still falls later, and they are ready only after 34 to 41 s.**
No run of 0.5 lost a write, gave a wrong answer or refused needlessly. Times are in seconds, for the slowest cluster or member.

## Method

0.4 is 5d6fa5e9. 0.5 has the product code of 3fa2bcbd, so later commits are not measured here.
Both were built with `CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release`, and each ran its own drill, in turn, on the real disk. The rules for the full rate and for falls are the same in both.
The virtual machine had 32 AMD EPYC cores and 128 GiB, and ran nothing else. "Waited" is for how long its processors waited for their host, in the whole run.

    caulk-lab rack-outage --clusters 9 --busy 9 --dark 60s --trace --json FLAGS

| Case | Flags |
|---|---|
| A: three of each cluster lose power | `--log-size 1GB --patience 20s --lasting 15s` |
| B: three, two or one do, so six clusters write in the dark | `--log-size 500MB --keys 100000 --down 3,2,1 --patience 45s` |

## The targets

Each is judged by the worst run.

| Figure | 0.4 | 0.5 | Target | Limit | Verdict |
|---|---|---|---|---|---|
| A: first write | 0.35, 0.41 | 0.33 to 0.88 | 0.4 | 0.15 | **Missed** |
| A: full rate | 1.0, 2.0 | 1.5 to 2.0 | 2 | 1 | Met |
| A: watches are served | 3.3, 5.2 | 2.6 to 7.4 | 4 | 2 | **Missed** in one run, whose usual p99 was 340 to 424 ms |
| B: full rate | 8.0 to 12 | 2.0 | 2.5 | 1 | Met |
| B: seconds of later falls | 9 to 17 | 13 to 28 | None | | **Missed, and worse than 0.4** |
| B: votes | 15 to 20 | 3.9 to 5.02 | 5 | 2 | **Missed,** by 0.02 s in one run |
| B: watches are served | 17 to 23 | 4.7 to 5.7 | 6 | 2 | Met |
| B: ready | 43 to over 45 | 34 to 41 | 24 | 12 | **Missed** |
| Two kept their power: full rate | Over 75 | 1.5 to 2.0 | 4 | 1 to 2 | Met |
| Two return past the retained log: seconds of later falls | 2 to 10 | 0, 0, 8 | None | | **Missed** in one run |
| The leader's machine loses half its CPU: the p99 elsewhere, in times the usual | 32 to 39 | 1.1 to 1.2 | 2 | 1 | Met |
| CPU for a write, in µs | 389 to 395 | 391 to 416 | No worse | | The median is the same, and one run is 5% above 0.4's worst |
| The usual p99, in ms | 5.6 to 5.9 | 5.5 to 6.2 | No worse | | The median is no worse |
| Thousands of writes a second at the peak | 124 to 131 | 121 to 124 | No worse | | **Missed:** the median is 4% lower |

The targets ask for three runs of each build, but there was no time for a third of 0.4 in case A. The last two runs of A, and the smaller cases, ran on a second machine of the same kind.

## Every run, in order

The CPU is that of the nodes before the outage, in µs for each write offered. The usual p99 is the range over the nine clusters, and the later one is that of the cluster which rose most, both in ms.

| Case | Build | First write | Full rate | Watches | Acknowledges | Votes | Ready | Later falls; their seconds | Usual; later p99 | CPU | Waited |
|---|---|---|---|---|---|---|---|---|---|---|---|
| B | 0.4 | 0.37 | 8.03 | 17.0 | 4.49 | 15.4 | Over 45 | 10; 14 | 38 to 43; 338 | 222 | 16 |
| B | 0.5 | 0.92 | 2.01 | 5.70 | 1.09 | 5.02 | 36.2 | 9; 18 | 29 to 32; 283 | 238 | 10 |
| B | 0.4 | 2.58 | 12.0 | 23.3 | 6.62 | 19.9 | 43.4 | 6; 17 | 32 to 37; 475 | 238 | 70 |
| B | 0.5 | 0.30 | 2.00 | 5.18 | 1.08 | 4.60 | 40.5 | 22; 28 | 30 to 34; 346 | 242 | 37 |
| B | 0.4 | 0.44 | 8.03 | 20.2 | 2.40 | 15.7 | 43.6 | 3; 9 | 27 to 31; 291 | 233 | 4 |
| B | 0.5 | 0.30 | 2.01 | 4.74 | 1.08 | 3.90 | 33.6 | 9; 13 | 26 to 32; 98 | 239 | 2 |
| A | 0.5 | 0.55 | 1.51 | 2.94 | 0.66 | 2.34 | 12.5 | 1; 1 | 43 to 47; 208 | 223 | 23 |
| A | 0.4 | 0.35 | 1.00 | 5.24 | 0.91 | 3.91 | 19.0 | 1; 1 | 48 to 53; 143 | 202 | 3 |
| A | 0.5 | 0.33 | 2.00 | 2.63 | 0.87 | 2.55 | 14.3 | 1; 1 | 38 to 44; 110 | 227 | 5 |
| A | 0.4 | 0.41 | 2.01 | 3.25 | 0.60 | 1.96 | 10.4 | 1; 1 | 35 to 37; 118 | 225 | 10 |
| A | 0.5 | 0.88 | 1.51 | 7.42 | 0.92 | 4.44 | 18.3 | 1; 1 | 340 to 424; 121 | 215 | 66 |

Case A wipes one member, which its rows leave out. It acknowledged after 2.8 to 4.1 s, voted after 5.3 to 5.9 s with 0.5 and 10 to 13 s with 0.4, and was never ready within the 20 s. In each run but the last, the longest fall was in its cluster.
**These runs show no gain in case A.** In B the nodes of 0.5 used 2 to 7% more CPU before the outage. That is not traced.

## One cluster

These had their files in memory. The six drills of each build ran at once, first those of 0.4. The processors waited for their host for 86 s, and then for 17 s.

    caulk-lab rack-outage --clusters 1 --private-shares --down 2 --dark 60s --trace FLAGS

Members that kept their power have `--fault kill`, `pause` or `cut-off`, with one run of each. The drill of 0.5 drove both builds (`CAULK_TEST_BIN`), and watched 0.4 for 75 s and 0.5 for 45.
Those past the retained log have `--damage none --log-size 250MB --keys 100000 --patience 45s`, with seeds 1, 2 and 3.

| Case | Build | Full rate | Seconds of later falls | Watches | Ready |
|---|---|---|---|---|---|
| Kept their power | 0.4 | Over 75 in all three | | 34.5, 33.5, 34.5 | Over 75 |
| | 0.5 | 2.01, 1.51, 2.01 | 0, 0, 0 | 16.6, 15.6, 16.8 | 33.9, 33.8, 35.2 |
| Past the retained log | 0.4 | 5.5, 5.0, 5.0 | 10, 2, 8 | Over 45 | Over 45 |
| | 0.5 | 3.0, 3.0, 3.0 | **8,** 0, 0 | **Over 45,** 16.2, 21.2 | **Over 45,** 26.3, 26.2 |

With seed 1, a fall of 7 s began 30 s after the full rate, and one member was never ready. That is not traced.
In the rehearsal, which waited 799 s, 0.4 fell for 4, 11 and 13 s. Members that kept their power had a log of 1 GB there, and the full rate came after 29 s.

    caulk-lab slow-machine --slow WHO --thefts 50%/30ms --seconds 10 --runs 3 --caulk OLD,NEW

The two cases ran at once, on 16 cores each, and waited 0.6 s. The usual p99 was 3.3 to 4.3 ms. In the first five seconds of a slow leader, the p99 was 159 to 186 ms with 0.4, and 91 to 129 with 0.5.

| The later p99, in times the usual | 0.4 | 0.5 |
|---|---|---|
| A slow leader | 39.4, 31.7, 31.6 | 1.15, 1.16, 1.09 |
| A slow follower | 1.02, 1.29, 1.11 | 1.09, 1.16, 1.12 |

The cost was measured in turn on the real disk. Each run waited under 0.7 s.

    caulk-lab compare --only caulk --caulk PROGRAM --runs 1 --scenarios steady,saturation --seconds 10 --log-size 250MB

| | 0.4 | 0.5 |
|---|---|---|
| CPU for a write, in µs | 389, 394, 395 | 416, 396, 391 |
| The usual p99, in ms | 5.73, 5.63, 5.92 | 6.17, 5.57, 5.47 |
| Writes a second at the peak | 129,694, 123,876, 131,063 | 121,217, 124,253, 124,203 |

On other machines that day, 0.4 had a peak of 120,301, 1c418438 had 125,009, and a draft of 0.5 had 122,106.

## What stands in the way

**Later falls.** With 0.4 the longest fall came within 3 s of the full rate. With 0.5 it came 24, 35 and 40 s after it, lasted 2 s, and went down to 0.82 to 0.91 of the rate.
The real disk, which all 45 nodes share, was 95 to 96% busy until the members were ready, while the returning nodes used only 72 to 77% of their share. From the 25th second, checkpoints wrote 110 MB/s and read as much back, beside 240 MB/s of log.
We did not trace a single fall. Before the work on returns, B fell for 28 s on the real disk and for 2 s with its files in memory, in one run of each.

**Ready.** A member that was away fetches 350 to 400 MB. In both traced runs that work nearly stopped for several seconds, between the 12th and the 25th, and a log write with its sync then took 4 to 7 ms instead of 2.5.
The members of clusters that were dark have almost nothing to fetch, but took 24 to 41 s to load their values.

**The first write** took 0.55 and 0.88 s in two runs of A, and 0.92 s in one of B. None was traced.

## Other runs of that day

Each is one run, on another machine of the same kind. The first two were a rehearsal, in which the host took up to two thirds of the processors.

| Case | Build | First write | Full rate | Watches | Votes | Ready | Seconds of later falls | Usual p99 | Waited |
|---|---|---|---|---|---|---|---|---|---|
| A | 0.4 | 2.62 | Over 20 | Over 20 | Over 20 | Over 20 | | 190 to 283 | 2,174 |
| B | 0.4 | 0.67 | 5.5 | Over 45 | 41.5 | Over 45 | 25 | 334 to 557 | 1,653 |
| A, watched for 45 s | 5fc2b447, before the work on returns | 0.84 | 1.5 | 6.9 | 4.6 | 19 | 26 | 75 to 85 | 134 |
| A | 1c418438, likewise | 0.46 | 2.5 | 2.7 | 3.4 | 12.3 | 2 | 153 to 183 | 139 |
| B | 5fc2b447 | 0.36 | 5.5 | 15.4 | 12.7 | Over 45 | 28 | 51 to 56 | 103 |
| B, in memory | 1c418438 | 1.39 | 6.0 | 15.0 | 14.4 | 31.2 | 2 | 23 to 26 | 13 |
| A, dark for 15 s | A draft of [the first seconds](../the-first-seconds.md) | 0.27 | 1.0 | 2.7 | | | 1 | Up to 194 | 15 |
| B | A draft of that, and of [a member that was away](../a-member-that-was-away.md) | 0.56 | 4.0 | 14.5 | 11.5 | Over 45 | 132 | 194 to 245 | 367 |
| B | A later draft of all the changes | 0.36 | 2.0 | 7.2 | 5.6 | 33.2 | 0 | 41 to 46 | 40 |

In the rehearsal of A, the drill also failed 0.4, since a member was still repairing when all five had been brought back.
