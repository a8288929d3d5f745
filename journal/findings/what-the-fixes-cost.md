# What the fixes since 0.2 cost in the drill

Each row is `caulk-lab rack-outage --clusters 4` on 32 cores that ran nothing else, in turn with 0.2. No run lost a write.

| Commit | Runs | First write | The same on 0.2 | Full rate | The same on 0.2 |
|---|---|---|---|---|---|
| 50120299 | 3 | 0.29 to 0.66 s | 0.18 to 0.42 s | 2.01 to 2.51 s | 2.01 to 2.52 s |
| 7afc8f6d | 1 | 0.14 to 0.18 s | 0.18 to 0.23 s | 2.00 to 2.51 s | 2.01 s |

One run of 50120299 missed the limit on the lasting p99. The run of 7afc8f6d met it, with 15.2 ms, where 0.2 had 15.9.

The outages that now need a person are in [stamps](../stamps.md). Each bug's file has its own fix's cost.
