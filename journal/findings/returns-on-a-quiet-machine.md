# Returns on a quiet machine, 0.4 against 0.5

**Members that were away now give their clusters the full rate after 2 s, where 0.4 took 8 to 12, and they vote in a third of the time. But the rate still falls later, and they are ready only after 34 to 41 s.**
No run of 0.5 lost a write, gave a wrong answer or refused needlessly. Times are in seconds, for the slowest cluster or member.

## Method

0.4 is 5d6fa5e9. 0.5 is e2a50944 with the two changes to the leader's backlog that then became 6ddf9ebf and 3fa2bcbd, so later commits are not measured here.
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
| A: first write | 0.35 | 0.33, 0.55 | 0.4 | 0.15 | **Missed** |
| A: full rate | 1.0 | 1.5, 2.0 | 2 | 1 | Met in two runs |
| A: watches are served | 5.2 | 2.6, 2.9 | 4 | 2 | Met in two runs |
| B: full rate | 8.0 to 12 | 2.0 | 2.5 | 1 | Met |
| B: seconds of later falls | 9 to 17 | 13 to 28 | None | | **Missed, and worse than 0.4** |
| B: votes | 15 to 20 | 3.9 to 5.02 | 5 | 2 | **Missed,** by 0.02 s in one run |
| B: watches are served | 17 to 23 | 4.7 to 5.7 | 6 | 2 | Met |
| B: ready | 43 to over 45 | 34 to 41 | 24 | 12 | **Missed** |

The targets ask for three runs of each build, and case A has fewer here.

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

Case A wipes one member, which its rows leave out. It acknowledged after 4.1, 2.8 and 4.0 s, voted after 5.7, 13.4 and 5.9, and was never ready within the 20 s. In each run the longest fall was in its cluster.
**The nodes of 0.5 used more CPU before the outage:** 2 to 7% in B, and 10 to 12% in A. That is not traced.

## What stands in the way

**Later falls.** With 0.4 the longest fall came within 3 s of the full rate. With 0.5 it came 24, 35 and 40 s after it, lasted 2 s, and went down to 0.82 to 0.91 of the rate.
The real disk, which all 45 nodes share, was 95 to 96% busy until the members were ready, while the returning nodes used only 72 to 77% of their share. From the 25th second, checkpoints wrote 110 MB/s and read as much back, beside 240 MB/s of log.
We did not trace a single fall. Before the work on returns, B fell for 28 s on the real disk and for 2 s with its files in memory, in one run of each.

**Ready.** A member that was away fetches 350 to 400 MB. In both traced runs that work nearly stopped for several seconds, between the 12th and the 25th, and a log write with its sync then took 4 to 7 ms instead of 2.5.
The members of clusters that were dark have almost nothing to fetch, but took 24 to 41 s to load their values.

**The first write** took 0.55 s in one run of A, and 0.92 s in one of B. Neither was traced.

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
