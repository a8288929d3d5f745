# The results of 0.1

The manual of 0.1 had these pages. Some also hold early runs of 0.2. There is one result for each claim, with its command and its commit. Runs that newer ones replaced are in [the
journal](earlier-results.md). A *target* or *limit* is a figure that we set ourselves beforehand,
and an *aim* is one that we hoped for.

Except for the promises, these were measured before [the fixes](../bugs) that made three nodes commit only what has aged. What those fixes cost is on
[that page](results-of-0-1-promises.md#what-a-fix-cost).

| Claim | Result | Commit | Missed |
|---|---|---|---|
| [The protocol survives simulated faults](results-of-0-1-simulation.md) | 30.3 million crashes in 1,052,144 seeds, of which 16 failed and 13.5% were excused. After the fixes, none failed in 2.2 million more. All 123 planted bugs are caught | 52771b4; the page has the others | The aim was none: 7 violations and 9 needless refusals. Six were caulk's, of which three are fixed, two are only mitigated and one remains. Three were lost writes that the limits excuse, and seven were the oracle's errors. One later seed, in which `caulk recover` keeps the wrong branch and warns, is not fixed |
| [The promises, seen from outside](results-of-0-1-promises.md) | In the audit's 86 scenarios and 2.2 million answers, no acknowledged write was lost while a copy was left, and no answer contradicted the history. Separate test programs found three ways to lose a write, which are fixed | ffe4582b | Promises 1 and 3 are broken by old images, which the audit does not stage. Promises 2 and 4 are broken by damage that nobody has read. Promise 5 is broken after a blackout with a node missing, and by thousands of flipped bits on a busy disk. A silent labelled rack now costs 3.1 to 7.2 s |
| [A fleet comes back from a rack outage](results-of-0-1-fleet.md) | Of 600 clusters, six were right to refuse. The median of the rest took a write 0.7 s after its nodes were started, and the slowest after 2.8 s | 27f5a7c, 9879570 | Three limits, narrowly: a first write after 1.75 s, not 1.5, for one cluster that had all its members; the full rate after 5.5 s, not 5; and 2.03 s, not 2, for four busy clusters on one disk |
| [Clients barely notice a failure](results-of-0-1-failover.md) | A silent leader costs 165 ms, with no failed call. Two silent nodes [now cost 3.5 s, or 7.4 s with the leader, and then 2 s for each write](results-of-0-1-promises.md#what-a-fix-cost). In half an hour on a busy machine, only starved leaders were replaced | 9879570, 92ae161 | One partition of 162 took 4.3 s, against 4, at 508de9b. Four of seven aims. Clients of a starved node do notice: many of their calls fail |
| [One bad client does not hurt the others](results-of-0-1-hostile.md) | 33 attacks, with no error for the others and no election | 92ae161 | Deleting a million keys at once stops writes for 324 ms, against 250 |
| [It is faster and cheaper than etcd](results-of-0-1-performance.md#beside-etcd) | At 8,000 writes a second, a p99 of 5.7 ms against 29, on 22% of the CPU and 26% of the disk bytes. 148,000 writes a second against 22,500 | 27f5a7c, a5670c8 | The p99 is 5.1 times better, not 10. In one round of three, on a busy host, the p50 was twice etcd's. Across a network, older builds' p99 was 1.6 to 2.9 times better |
| [A machine holds 45 busy nodes](results-of-0-1-performance.md#more-clusters-on-each-machine) | With short logs, 71,000 writes a second take 12 of 32 cores, with a p99 of 24 ms. 8.4 disk bytes are written for a byte, down from 15, but the disk reads five times as much. A page of a list takes under 10 ms | 92ae161; the page has the others | Against 0785927: CPU is 0.98 times, not 0.8; saturation with 5,000 calls 1.22 times, not 1.25; expiry's gap of 3 ms is not halved. Values of 64 kB cost 12.6 disk bytes, not 12 |
| [A long log costs a restart nothing more to verify](results-of-0-1-full-log.md) | 10.8 MB read before a node votes, with 200 MB or 2 GB of log. With 100,000 keys, all five start cold in 0.5 to 1.3 s; with 2 GB of keys, in 12 to 14 s | 27f5a7c | No limit. The aim of 128 MB of memory for 100,000 keys: up to 176 |
| [A move from etcd stops its writers for seconds](../moving-from-etcd.md) | 2.1 to 2.3 s for 500,000 keys and 20,000 leases, on one machine | f03a540 | It grows with the state: 5.4 s for a million keys. Restored members have since come to listen for 3 s and wait out `--fsync-window`, and runs on a very busy machine took 9 to 11 s |
| [The program that we ship passes the fault tests](results-of-0-1-release.md) | 108 stories on that very program, and all 126 on a `caulk-lab` of the same build | 7b5ece0 | The container was not run, nor the dashboard opened in Grafana |

[measuring.md](results-of-0-1-measuring.md) describes the tools, the load and the rack drill.
