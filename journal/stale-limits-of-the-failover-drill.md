# The stale limits of the failover drill

## Problem

`caulk-lab failover` exited with a failure, since `rack-silent` took 3.1 s against a limit of 400 ms. Either the product or the limit was wrong.

## How we knew

The limit dates from when the three that a rack's outage would leave held their permits in advance. 1246ed35 deleted those ([H1](bugs/h01-labels-made-outages-worse.md)), and made three voters age each write
([L1](bugs/l01-three-disks-drop-a-write.md)). That was before release 0.1, whose README says 3.5 s. Nobody ran the whole drill afterwards, and three more limits were as stale.

These runs shared a machine of 32 cores with a load of 20 to 260, so the least of each is the telling figure. The first four rows had 8,000 writes a second, and the rest 500.

| Milliseconds, each run | Old limit | 778d5a8a | 98b5f4e9 | New limit |
|---|---|---|---|---|
| `rack-silent` | 400 | 3,103, 4,804, 5,364 | 3,081, 3,671, 3,719 | 3,500 |
| with `--survive-power-loss-of rack` | 400 | 3,145, 5,156, 3,266 | 3,405, 3,870, 3,658 | 3,500 |
| with `--fsync-window 0` | 400 | | 1,256, 1,332, 1,683 | 3,500 |
| with keepers | 300 | | 63, 72, 49 | 300 |
| `leader-and-follower-silent` | 3,500 | 7,134, 7,207 | 5,143, 5,359 | 5,500 |
| with `--survive-power-loss-of rack` | 3,500 | | 2,494, 3,177 | 3,500 |
| `followers-come-and-go`, the p99 | 50 | 823, 827 | 840, 831 | 950 |
| with `--survive-power-loss-of rack` | 50 | | 455, 41 | 50 |

## Options

| | |
|---|---|
| Bring back the 400 ms | A write on three takes 2 s whatever else is done. Only keepers avoid that |
| Keep 400 ms for `--survive-power-loss-of rack` | We expected it to hold there. But that setting spares only the write's window. The trio must still be named, and that must age |
| Allow every partition 6 s | It would have hidden [H301](bugs/h301-a-trio-went-ahead-of-a-fourth-voter.md) |
| **Give `rack-silent` the limit of two silent followers. Add a write's ageing to the other limits only where it applies** | [The changes](findings/changes-to-the-tests.md#the-limits-of-caulk-lab-failover) |

## What failed

We first took `12+13+14+25+35` for a shape in which four can vote, since n4 reaches three others. It took 5.1 to 6.1 s in all of six runs. One of those three is the leader's last follower, whose log is longer.

## Decision

The last option. The whole default run has not been repeated on a quiet machine.
