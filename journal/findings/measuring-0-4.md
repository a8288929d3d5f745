# Measuring 0.4

These are all the runs behind [the results](../../docs/results/README.md) on one machine. None was dropped or repeated. In none did caulk lose a write, give a wrong answer or refuse needlessly.

0.4 is 7339badd here, and 0.3 is a1487ebf. Both are `cargo build --release`, so they lack the optimisations of the packages. The virtual machines had 32 AMD EPYC cores and 128 GiB, and ran nothing else.
"Waited" is how many seconds their processors waited for the host (`vcpu_wait_s`). Other times are in seconds too, unless they say otherwise.

## Four clusters of 2 GB

    caulk-lab rack-outage --clusters 4 --patience 34s

Each build ran its own drill. That of 0.3 warms up for 8 s and that of 0.4 for 30, so their usual p99s and their CPU cannot be compared.

| Build | First write: median, slowest | Full rate | Watches | Acknowledges; votes; ready | Usual and later p99, ms | Waited |
|---|---|---|---|---|---|---|
| 0.3 | 0.250, 0.306 | 2.01 | 3.76 | | 94, 14.7 | 2.1 |
| 0.4 | 0.166, 0.196 | 2.01 | 3.65 | 0.23; 3.45; 21.2 | 17, 27.0 | 1.6 |
| 0.3 | 0.227, 0.264 | 2.01 | 3.69 | | 101, 16.0 | 1.2 |
| 0.4 | 0.181, 0.215 | 2.01 | 3.67 | 0.22; 3.23; 20.7 | 18, 28.2 | 2.6 |
| 0.3 | 0.159, 0.180 | 2.51 | 3.66 | | 12, 15.9 | 2.4 |
| 0.4 | 0.170, 0.172 | 2.01 | 4.13 | 0.27; 3.19; 20.8 | 40, 23.3 | 3.9 |

The rate never fell again, no call failed afterwards, and no cluster was verified within 34 s. **The later p99 is higher than 0.3's in every run,** and that is not traced.

## One cluster beside etcd

    caulk-lab compare --baseline OLD --runs 1 --scenarios steady,saturation --seconds 12 --log-size 250MB
    caulk-lab compare --baseline OLD --runs 1 --scenarios leader-killed,leader-paused --seconds 5

The drill of 0.4 drove all three. The three rounds waited 71.6, 6.5 and 28.1 s, in about 1,830 s of CPU each.

| | 0.4 | 0.3 | etcd 3.5.1 |
|---|---|---|---|
| Steady: p50, ms | 3.17, 3.49, 3.26 | 3.23, 3.28, 3.12 | 4.67, 4.64, 4.89 |
| p99 | 5.50, 6.21, 5.50 | 5.89, 6.98, 5.57 | 35.3, 29.8, 16.9 |
| CPU, µs | 385, 401, 389 | 384, 370, 376 | 1,209, 1,244, 1,222 |
| Disk bytes for a byte | 18.4, 20.6, 18.4 | 18.4, 18.4, 20.5 | 25.1, 25.0, 24.5 |
| Saturated: writes a second | 122,563, 130,217, 125,124 | 107,780, 116,293, 102,911 | 19,328, 23,476, 22,270 |
| Events' p99, ms | 68, 61, 63 | 73, 68, 78 | 406, 287, 313 |
| Failed calls | 0 | 0 | 88,663, 90,020, 134,054 |
| Leader killed: gap, ms | 20.6, 21.0, 22.8 | 22.0, 26.0, 22.3 | 1,324, 1,046, 929 |
| Failed calls | 34, 35, 31 | 28, 38, 32 | 137, 139, 125 |
| Leader paused: gap, ms | 162, 160, 191 | 160, 204, 236 | 1,098, 1,087, 1,334 |
| Failed calls | 21, 28, 17 | 0 | 11, 12, 4 |

The checks counted 220, 249 and 232 wrong answers from etcd, which we did not look at. The README has the medians of this table.
A write takes 1.00 to 1.08 times the CPU of 0.3, and **the aim was 0.8.** The p99 and the peak are no worse, as was required.

## A lost rack

    caulk-lab failover --cures none,keepers,power-safe --scenarios SCENARIO --runs 1 --rate 8000 --watch 14s

The three scenarios ran at once. The rounds waited 0.6, 1.2 and 1.0 s. Times are in milliseconds. [An earlier page](measuring-the-lost-rack.md) has 0.3's.

| Scenario | Cure | Pause or first write | Limit | p99 before and afterwards | Failed calls |
|---|---|---|---|---|---|
| `rack-silent` | None | 2,179, 2,224, 2,198 | 2,400 | 11 to 2,130, 16 to 2,130, 15 to 2,130 | 0 |
| | Keepers | 2,187, 2,187, 2,185 | 2,400 | 14 to 8.6, 15 to 9.1, 12 to 8.1 | 0 |
| | Power-safe | 16, 15, 15 | 200 | 9.0 to 10, 8.8 to 11, 8.4 to 9.9 | 0 |
| `leaders-rack-silent` | None | **4,789, 5,295, 4,713** | 4,700 | 11 to 2,130, 10 to 4,030, 12 to 2,146 | 243, 454, 254 |
| | Keepers | 2,327, 2,333, 2,324 | 2,500 | 12 to 10, 16 to 8.7, 16 to 10 | 22, 22, 14 |
| | Power-safe | 163, 160, 162 | 300 | **8.3 to 25,** 8.6 to 10, **8.3 to 22** | 15, 21, 10 |
| `one-returns-damaged` | None | 2,099, 2,116, 2,131 | 2,700 | | 0 |
| | Keepers | 2,166, 2,174, 2,206 | 2,700 | | 0 |
| | Power-safe | 158, 87, 83 | 300 | | 0 |

Each failed call was [a guarded write that another had overtaken](../overruled-writes.md#what-it-costs-in-a-failover-under-load).
**Without keepers, the loss of the leader's rack missed its limit in every run.** It had taken 4,501 to 4,567 ms at 6d556cac, and 4,468 to 4,550 with 0.3. We did not trace it.
The drill has changed too, since it now follows up each failed call.

## A full machine

    caulk-lab rack-outage --clusters 9 --busy 9 --log-size 1GB --must-last --patience 45s FLAGS

These ran on a second machine, on its real disk. **The targets ask for three runs of each, and there was time for one.** The host was short of processors in all of them.

| | `--dark 5s` | `--dark 60s` | `--dark 60s --down 3,2,1` | Must |
|---|---|---|---|---|
| Slowest first write | 0.82 | 0.47 | **1.16** | 1 |
| Slowest full rate | **7.53** | 1.00 | **5.02** | 4 |
| The same with three, two and one in the rack | | | 3.51, 5.02, 3.01 | |
| Later falls, and their seconds | **6, 7.0** | 0 | **28, 30.1** | None |
| The longest: seconds, lowest part of the rate, p99 in ms | 2, 0.89, 872 | | 2, 0.88, 1,204 | |
| Usual and later p99, ms | 78, 139 | 319, 96 | 631, **741** | Twice, and 150 |
| The last member acknowledges; votes; is ready | 8.6; 11.2; 38.4 | 2.9; 10.9; 37.2 | 8.6; 28.4; over 45 | |
| Watches | 11.7 | 3.3 | 29.0 | |
| CPU; waited | 2,490; 275 | 3,594; 121 | 3,299; 1,053 | |

No call failed afterwards, and no cluster was verified within 45 s. The usual p99 was 319 to 489 ms in the second run, and 557 to 643 in the third. The full rate allows twice the usual, so it was easier to reach there, and falls were harder to see.

## The cliffs

    caulk-lab cliffs --caulk PROGRAM CASE
    caulk-lab cliffs --etcd PROGRAM CASE

Each case ran once on each, with the files in memory. Together they waited 11.6 s in 920 s of CPU. For `light-load`, a wrapper delayed every sync by 5 ms. Pairs of times are the median and the p99, in milliseconds.

| Case | Must | 0.4 | etcd 3.5.1 | Verdict |
|---|---|---|---|---|
| `deadlines`, sent at 3.0 times the peak | 70% of the peak, and normal within 1 s | 21.2% of 23,642 a second. 521,903 calls refused and 466,782 late. Then 2.1, 20.6 | 10.2% of 3,899. 169,506 late. Then 3.3, 29.9 | **Missed,** but normal afterwards |
| `renewals` | No stream or lease ends | None did, at 67,710 a second | `request timed out` | Met |
| `previous-values` | Twice the load's rate on a limited disk | 0.6 s, 11.7 events for a read, 687 MB read | 0.7 s | No limited disk was tried |
| `busy-machine` | As etcd | 1.4, 4.4 | 1.6, 5.5 | Met |
| `light-load`: a lone put | Within a tenth | 12.6 | 7.0 | **Missed** |
| A put at 500 a second | | 17.3, 24.2 | 14.3, 24.3 | |
| A serializable read | Within a tenth | 0.6, 1.1 | 0.6, 9.6 | Met |
| `old-keys` | 30,000 a second | 47,800, with 30.9 s of CPU. Puts 7.2, 16.9 | 57,724, with 24.0 s. Puts 6.2, 22.0 | Met |
| `long-prefixes` | As short ones | 2.8, 4.1 for both | 1.5, 2.9, and 1.3, 2.6 for short ones | Met |
| `busy-watchers` | Puts as etcd | Puts 0.8, 16.9. Events 14.1, 146 | Puts 0.9, 19.0. Events 11.6, 32.8 | Met |
| `large-lists` | Puts as etcd | Puts 2.4, 22.5, beside 72.3 lists a second | Puts 0.8, 30.5, beside 7.3 | **The median is missed** |
| `resumed-watches` | About one reading | 295 MB for 200 MB of values, in 0.5 s | 8.2 s | Met |
| `tails` | About one reading | 1,237 reads for 1,000 appends. Records 6.9, 17.9 | It has none | Met |
| `far-members` | As etcd | 126 MB/s, and 85.5 ms for a lone put | The lab cannot run it. Another program once measured 143 MB/s | **Not shown** |

The overload's [figures of 54 to 104% on a busy machine](../what-is-still-slower-than-etcd.md#three-times-the-peak) did not hold, now that the client kept its rate.

## What was not run

There was no time for the second and third runs of the full machine, for its slower disks, for the cliffs on 0.3, or for any of [the cases of members that return](../../docs/results/measuring.md#harder-outages).
So this commit has no figure for three members without some segments, two away for a minute, one far behind or wiped, or a restart with 2 GB of state.
