# What the fixes since 0.4 cost in a rack outage

Nothing that this drill can measure. The programs of 5d6fa5e9 and 61168e76 ran `caulk-lab rack-outage --clusters 4 --log-size 300MB` in turn, three times each, on a machine of 32 cores that ran nothing else.

| Range of three runs | 5d6fa5e9 | 61168e76 |
|---|---|---|
| First write | 0.22 to 0.27 s | 0.21 to 0.25 s |
| Full rate | 1.5 to 2.0 s | 1.5 s |
| Watches | 3.7 to 3.9 s | 3.7 to 3.8 s |
| Votes | 2.6 to 2.8 s | 2.8 to 2.85 s |
| Later p99 | 26 to 33 ms | 24 to 30 ms |
| CPU time of a run | 682 to 692 s | 679 to 705 s |

No run lost a write or refused needlessly. In each, the machine waited 0.44 to 1.15 s in all for its host's cores.
The drill was not run with a log of 2 GB, or with `--already-down 1`.

## After the work on speed, and the later fixes

The same drill, with `--patience 25s --lasting 12s`, ran on 5d6fa5e9 and 009001f4 in turn, three times each.

| Range of three runs | 5d6fa5e9 | 009001f4 |
|---|---|---|
| First write | 0.19 to 0.31 s | 0.19 to 0.21 s |
| Full rate | 1.5 to 2.5 s | 1.5 s |
| Watches | 3.3 to 3.9 s | 2.65 to 3.15 s |
| Votes | 2.7 to 3.3 s | 2.5 to 2.7 s |
| Ready | 4.7 to 5.5 s | 4.1 to 4.3 s |
| Later p99 | 34 to 69 ms | 23 to 26 ms |
| CPU time of a run | 575 to 602 s | 607 to 614 s |

So the one cost that shows is 3% more CPU. The comparison cannot say how much of that the work on speed took, and how much the fixes. No run lost a write or refused needlessly, and each waited 0.4 to 0.9 s in all for its host's cores.
