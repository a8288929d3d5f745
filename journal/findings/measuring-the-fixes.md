# Measuring the fixes since 0.2

Every run behind the figures of c6b479e7 in [the results](../../docs/results/README.md). All ran on one fresh virtual machine of 32 AMD EPYC cores and 128 GiB,
whose host had other tenants. The builds are `cargo build --release`. 0.2 is 6d2fffd3, and etcd is 3.5.1. caulk lost no write and gave no wrong answer.

## One cluster

Three rounds of `compare --baseline OLD --scenarios steady,saturation --runs 1 --seconds 12 --log-size 250MB`, and of
`compare --only caulk --scenarios leader-killed,leader-paused --runs 1 --seconds 5`.

| | c6b479e7 | 0.2 | etcd |
|---|---|---|---|
| Steady: p50, ms | 3.07, 3.41, 3.54 | 3.38, 3.33, 3.28 | 6.02, 4.99, 5.28 |
| p99 | 5.31, 6.08, 11.3 | 6.11, 6.02, 6.21 | 33.5, 25.2, 27.4 |
| CPU, µs | 382, 396, 391 | 388, 386, 373 | 1,249, 1,284, 1,274 |
| Disk bytes for a byte | 18.4, 18.3, 20.4 | 20.4, 26.2, 20.5 | 22.7, 24.4, 24.1 |
| Saturated: writes a second | 111,408, 97,266, 100,853 | 107,525, 97,778, 106,562 | 20,930, 22,090, 21,879 |
| Failed calls | 0 | 0 | 94,680, 90,304, 95,602 |
| Leader killed: gap, ms | 22.9, 23.7, 27.6 | | |
| Leader paused: gap | 166, 165, 162 | | |

The p99 of 11.3 ms was not traced. The checks counted 2, 189 and 142 wrong answers from etcd, which we did not look at.

## Failover

Three rounds of `failover --runs 1 --watch 8s`, one cluster at a time. No call failed. Times are in milliseconds, and bold misses the drill's limit,
which is still that of 0.2 ([H830](../bugs/h830-keepers-stand-in-only-after-five-seconds.md)).

| Cure | Scenario | Each run | The p99 afterwards |
|---|---|---|---|
| `none` | `rack-silent` | 3,053, 3,059, 3,088 | 2,130 in each |
| | `leaders-rack-silent` | 4,511, 4,510, 4,580 | 4,653, 4,620, 4,686 |
| | `one-returns-damaged` | 2,076, 2,090, 2,085 | |
| `keepers` | `rack-silent` | **3,076, 3,067, 3,098** | 2,130, 2,245, 2,163 |
| | `leaders-rack-silent` | **3,231, 3,208, 3,228** | 2,228, 2,212, 2,195 |
| | `one-returns-damaged` | **2,199, 2,176, 2,191** | |
| | `three-rebooted-in-turn` | 25, 30, 25 | |
| `rack` | `rack-silent` | 3,128, 3,111, 3,115 | 6.0, 6.9, 6.6 |
| | `leaders-rack-silent` | 2,568, 2,440, 2,434 | 6.3, 6.3, 6.2 |
| | `one-returns-damaged` | 2,229, 2,221, 2,192 | |
| `no-window` | `rack-silent` | 1,048, 1,081, 1,039 | 6.4, 8.1, 6.5 |
| | `leaders-rack-silent` | 384, 382, 404 | 6.5, 6.4, 6.0 |
| | `one-returns-damaged` | 212, 182, 198 | |

## 600 small clusters

`rack-outage --clusters 600 --log-size 4MB --rate 10 --already-down 1 --patience 45s --lasting 5s`. No cluster refused needlessly. Times are in seconds.

| Seed | First write: median, slowest | Slowest full rate | Later falls | The longest, and its lowest share of the rate | Failed calls | Verified | Right refusals | Waited for the host's cores |
|---|---|---|---|---|---|---|---|---|
| 8401 | 10.6, 20.7 | 24.6 | 1,087 | 20.1, 0.2 | 1,539 | 31.6 | 6 | 124 |
| 8402 | 6.75, 13.8 | 17.8 | 338 | 12, 0.1 | 401 | 23.6 | 5 | 21 |
| 8403 | 5.58, 14.4 | 25.4 | 536 | 11, 0.3 | 408 | 30.3 | 5 | 7 |

- [0.2's medians](measuring-0-2.md#many-small-clusters) were 4.1 to 5.7 s, and its slowest full rates 16 to 20 s. So this is probably slower, but the two did not run in turn, nor on the same seeds.
- In two runs of 0.2, the longest fall went down to no writes at all, with a p99 of 24 s. Here none of the three did, and their p99 was at most 7.6 s. The shorter falls were not looked at.
- About as many calls failed as on 0.2. **They were not traced.**

## Not measured again

Ten outages of four full logs, 200 clusters, separate machines, eight busy clusters, large states, lists at old revisions, many watchers, and a node's memory.
