# A lost rack, measured beside 0.3

**A lost rack of two now stops writes for 2.2 to 2.3 s, where 0.3 took over 3, and for under 0.2 s with power-safe keepers. But some calls now fail whenever the leader goes silent.**
Four clusters get back to their full rate after an outage as soon as with 0.3, with a later first write and 13% more CPU. No run lost a write or gave a wrong answer.

The virtual machines had 32 AMD EPYC cores and ran nothing else. The builds took turns, and each ran its own `caulk-lab`. Release 0.3 is a1487ebf.
"Waited" is how many seconds the processors waited for the host (`vcpu_wait_s`).

## The pause in writes

    caulk-lab failover --cures none,keepers,power-safe --scenarios SCENARIO --runs 1 --rate 8000 --watch 14s

Four scenarios ran at once, on one disk, since `--jobs` serves only partitions. 0.3 has neither `power-safe` nor `chosen-rack-silent`, so its fourth was `leader-silent`.
The three rounds waited 0.4, 0.4 and 0.9 s with 0.3, and 0.6, 0.8 and 1.2 s with 6d556cac. The figure is the longest gap in milliseconds, or the first write in `one-returns-damaged`.

| Scenario | Cure | 0.3 | 6d556cac | Its limit | Its failed calls |
|---|---|---|---|---|---|
| `rack-silent` | None | 3,090, 3,092, 3,089 | 2,185, 2,214, 2,205 | 2,400 | 0 |
| | Keepers | 3,066, 3,090, 3,075 | 2,191, 2,188, 2,192 | 2,400 | 0 |
| | Power-safe | | 33, 31, 18 | 200 | 0 |
| `leaders-rack-silent` | None | 4,468, 4,480, 4,550 | 4,501, 4,567, 4,501 | 4,700 | 167, 186, 211 |
| | Keepers | 3,205, 3,268, 3,212 | 2,329, 2,334, 2,328 | 2,500 | 22, 22, 19 |
| | Power-safe | | 163, 171, 159 | 300 | 13, 16, 17 |
| `one-returns-damaged` | None | 2,090, 2,111, 2,133 | 2,131, 2,142, 2,134 | 2,700 | 0 |
| | Keepers | 2,210, 2,196, 2,171 | 2,188, 2,169, 2,187 | 2,700 | 0 |
| | Power-safe | | 98, 123, 104 | 300 | 0 |
| `chosen-rack-silent` | None | | 174, 210, 248 | 300 | 23, 30, 34 |
| | Keepers | | 166, 166, 162 | 300 | 27, 15, 15 |
| | Power-safe | | 159, 172, 178 | 300 | 14, 22, 12 |
| `leader-silent` | None | 201, 260, 167 | | | |
| | Keepers | 164, 165, 160 | | | |

**Every pause is within its limit, yet the drill says MISSED in all 18 runs that silence the leader,** because it allows no failed call. With 0.3 none failed in any run.
We did not keep these runs' errors. In three short runs of `leader-silent` on a busy machine, each was `request timed out, possibly due to previous leader failure`.
Two of those were of d1a0d990, so the work on racks is not the cause. It fits the price of [W528's fix](../bugs/w528-a-failed-write-takes-effect-after-recover.md), which calls such a failed comparison unknown. We did not bisect it.
[A later trace](../overruled-writes.md#what-it-costs-in-a-failover-under-load) confirmed that.

This is the p99 in milliseconds before the failure, and from 7 to 14 s after it. With no cure the later one is 2,130 in both scenarios and both builds.

| Scenario | Cure | 0.3 | 6d556cac |
|---|---|---|---|
| `rack-silent` | Keepers | 9 to 19, 11 to 26, 11 to 34 | 13 to 21, 11 to 21, 14 to 22 |
| | Power-safe | | 21 to 17, 28 to 26, 20 to 18 |
| `leaders-rack-silent` | Keepers | 10 to 29, 10 to 38, 11 to 57 | 10 to 33, 10 to 34, 10 to 37 |
| | Power-safe | | 27 to 40, 11 to 32, 11 to 67 |

The drill allows twice the earlier p99. `leaders-rack-silent` misses that in five runs of six, and 0.3 missed it in all six of its own above. The other clusters on the disk may be to blame: the healthy p99 ranged from 6 to 33 ms.

## Four clusters of 2 GB

    caulk-lab rack-outage --clusters 4 --patience 34s

Times are the slowest cluster's or member's, in seconds. The host was short of CPU in all runs but the first.

| Build | First write | Its median | Full rate | Watches | Later falls | Usual and later p99, ms | CPU | Waited |
|---|---|---|---|---|---|---|---|---|
| 0.3 | 0.191 | 0.179 | 3.51 | 3.7 | 4, of 5 s in all | 44, 154 (missed) | 1,145 | 1.2 |
| 4d926e71 | 0.255 | 0.245 | 2.01 | 11.3 | 0 | 23, 40 | 1,354 | 143.0 |
| 0.3 | 0.188 | 0.175 | 2.51 | 3.7 | 0 | 20, 28 | 1,197 | 79.2 |
| 4d926e71 | 0.223 | 0.180 | 3.51 | 3.2 | 0 | 22, 34 (one cluster was watched too briefly) | 1,356 | 45.8 |
| 0.3 | 0.192 | 0.174 | 2.51 | 3.7 | 0 | 18, 14 | 1,224 | 21.8 |
| 4d926e71 | 0.223 | 0.166 | 2.00 | 12.2 | 0 | 21, 47 (missed) | 1,349 | 70.2 |

With 4d926e71 the returning members acknowledged after 0.25 to 0.27 s, voted after 3.0 to 3.5 s, and were ready after 21 to 22 s. Neither build had verified its logs after 34 s.

Three figures are worse, and none is traced. The slowest first write is 30 to 60 ms later. In two runs a returning node served watches only after 11 or 12 s.
The CPU, which includes the clients and the filling, is 13% higher. [An earlier gap of 20%](measuring-the-return.md) was gone when one drill drove both builds, so this one too may be the drill's own.
[It was, and the other two did not come back](../what-a-full-machine-still-misses.md#four-clusters-two-regressions-that-were-none).
