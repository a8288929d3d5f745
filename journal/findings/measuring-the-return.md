# Members that return, measured on a quiet machine

**Four clusters recover as quickly as with 0.3. One cluster on its share of a disk does better than with 0.3, but misses most targets, and past the retained log its rate does not last.**
No run lost a write, gave a wrong answer or refused needlessly. The virtual machines had 32 AMD EPYC cores and ran nothing else. Times are in seconds.
"Waited" is how long their processors waited for the host (`vcpu_wait_s`).

## Four clusters of 2 GB

    caulk-lab rack-outage --clusters 4 --log-size 2GB --seed 111638782 --warm-up 11s --patience 25s --lasting 15s

An earlier comparison had first writes of 0.77, 0.31 and 0.80 s, against 0.30, 0.25 and 0.24 for 0.3, and 20% more CPU. Each build had run its own drill.
Here the drill of bda13b90 drove both, in turn, on the real disk. For 0.3 (a1487ebf), `CAULK_TEST_BIN` named its programs, and the drill got `--tell-budget`.
Its `caulk-lab`, which runs the rack's nodes, was built with an unused `is_in_order` added to `Rates`, so that it could read the caps.

| Build | First write | Full rate | Acknowledges | Votes | Later falls | Usual and later p99, ms | CPU | Waited |
|---|---|---|---|---|---|---|---|---|
| a1487ebf | 0.22 | 2.5 | 1.74 | 2.8 | 0 | 51, 20 | 1,012 | 2.8 |
| bda13b90 | 0.30 | 2.5 | 0.29 | 3.3 | 0 | 21, 46 | 997 | 40.8 |
| a1487ebf | 0.29 | 2.5 | 1.72 | 2.7 | 1, of 1 s | 14, 87 | 1,039 | 5.7 |
| bda13b90 | 0.24 | 2.0 | 0.26 | 3.3 | 0 | 19, 85 | 971 | 1.5 |
| a1487ebf | 0.34 | 2.0 | 1.60 | 2.7 | 0 | 175, 65 | 1,019 | 4.5 |
| bda13b90 | 0.35 | 2.0 | 0.41 | 3.2 | 0 | 204, 31 | 922 | 1.2 |

Each time is the slowest cluster's or member's. The slow first writes did not come back, so they remain untraced: both the drill and the build have changed since.
**The last member votes half a second later than with 0.3,** in every run. The short warm-up makes the usual p99 unreliable.

| Milliseconds from a cluster's first start, by the nodes' logs | a1487ebf | bda13b90 |
|---|---|---|
| A node has opened its files | 44 to 132 | 55 to 101 |
| It has its target | 58 to 165 | 64 to 121 |
| It is proven | 103 to 753 | 111 to 286 |
| The leader leads again | 128 to 231 | 124 to 242 |

## One cluster on its share

These are [the manual's commands](../../docs/results/measuring.md#harder-outages) at 149716d2, with `--dir` in memory. The first two cases ran side by side, six drills at once, and waited 9.3 s in 2,850 of CPU.
The other three ran as seven drills at once, and waited 9.5 s in 4,223. The figures of 0.3 are from [an earlier run](../harder-drills.md#the-baseline).

| Case, and `--patience` | Figure | Seeds 1, 2 and 3 | 0.3 | Target |
|---|---|---|---|---|
| Three return without some segments, 45s | First write | 0.60, 0.39, 0.26 | 2.2 to 2.9 | 0.5 |
| | Full rate | 13.0, 2.0, 4.0 | 15 to 28 | 2.5 |
| | Seconds of later falls | 0, 8, 7 | | |
| | The p99 while catching up, ms | 36, 844, 614 | | 45 to 52 |
| Two were away for a minute, 55s | Full rate | 6.0, 5.0, 6.5 | 51 to over 75 | 4 |
| | Seconds of later falls | 2, 3, 8 | | |
| | The p99 while catching up, ms | 121, 93, 426 | | 43 to 47 |
| The same, past the retained log, 75s | Full rate | 6.5, 6.5, 17.0 | Over 75 | 6 |
| | Seconds of later falls | **65, 61, 55** | | |
| | The p99 while catching up, ms | 4,227, 3,342, 3,801 | | 96 to 154 |
| One is 600 MB behind, 45s | Acknowledges | 1.1, 1.3, 1.1 | 92 | 2 |
| | Votes | 21.7, 21.5, 21.2 | 21 | 15 |
| | Seconds of later falls | 2, 2, 2 | 129 | |
| | The p99 while catching up, ms | 59, 60, 57 | 1,753 | 50 to 57 |
| One is wiped, 185s, seed 1 only | Acknowledges; votes; ready | 2.4; 26; 174 | 61; 25; over 275 | Ready in 160 |
| | Seconds of later falls | 4 | 237 | |
| | The p99 while catching up, ms | 43 | 926 | 58 |

- **The time of the full rate flatters two cases.** Past the retained log, each run later had a second with no write at all, and a p99 of 4.5 to 5.8 s.
  Without some segments, seeds 2 and 3 fell again after half a second, for 7 s, so their rate lasted only from 9.5 and 11.5 s at the soonest.
- In the second, third and fourth cases, no member was ready when the watch ended. The slower of two voted after 28 to 41 s in the second, and after 38 to 50 s in the third.
- We traced none of these misses, and did not run the restart with 2 GB of state, or a full machine.

[The shortcut](../catching-up.md#the-shortcut-was-taken-out) was taken out after these runs, and they were not repeated.
