# A fleet loses a rack, on release 0.4

## The questions

Both need separate machines, for [the same reasons as before](../where-the-time-goes.md#the-questions). They were written down, and the drill was rehearsed on one machine, before any was borrowed.

1. How soon is the slowest of 600 clusters back, on the final design? The targets are a first write within 1 s, or 3.5 s where a member was already down, and the full rate within 5 s, lasting.
   Nothing may be lost, and no cluster may refuse needlessly. With 45 nodes on each machine, that takes 81 machines.
2. Does a full machine keep its rate when its disk and link are its own? That takes five.

The commands, seeds and sizes are those of [the earlier runs](../where-the-time-goes.md), so that the two can be compared. The build is `--release` at 7339badd. Each question got one run, and neither was repeated.

| Clusters, and their targets for a first write and the full rate | How many | First write: median; 90%; slowest | Full rate: median; 90%; slowest |
|---|---|---|---|
| Three members in the rack (1 s, 5 s) | 559 | 0.61; **1.4; 3.9** | 1.5; 4.0; **26** |
| The same, and another was already down (3.5 s, 5 s) | 36 | 1.2; **4.1; 7.2** | 3.0; **8.0; 24** |
| One or two members in the rack (1 s, 6 s) | 119 | 0.06; 0.22; **2.7** | 1.5; 4.0; **19** |
| Of all with three in the rack, those that take 8,000 writes a second | 13 | **1.2; 2.3; 2.3** | **6.5; 18; 23** |

## 720 clusters on 81 machines

**The targets are missed.** Of 559 clusters that had all five members beforehand, 448 took a write within 1 s, and 520 had their full rate within 5 s. Of the 36 that lacked one, 31 took a write within 3.5 s.

| | At 2e3ac692 | At 7339badd |
|---|---|---|
| First write: median; slowest | 0.62; 7.3 | 0.63; 7.2 |
| Clusters that never reached the full rate | 4 | 0 |
| Needless refusals | 2 | 0 |
| Later falls in the rate | At least 1,676 | 938 |
| A busy cluster's p99 before the outage, in ms | 569 | 1,352 |

| Phase | Limit | Machines: half; 90%; last | Nodes: half; 90% | Until the 90%: computing; taken by the host; disk's share; link's share | Meanwhile the returning nodes were |
|---|---|---|---|---|---|
| First write | 0.15 | 1.7; 3.6; 7.2 | 0.57; 1.5 | 68%; 15%; 73%; 5% | Starting 10%, proving 13%, without a leader 3%, loading 71% |
| Acknowledges | 0.15 | 2.5; 4.8; 24 | 0.75; 2.5 | 67%; 15%; 74%; 5% | Starting 8%, proving 10%, loading 67%, verifying 13% |
| Full rate | 1 | 6.5; 18; 26 | 1.5; 4.0 | 63%; 16%; 78%; 3% | Loading 30%, verifying 63% |
| Votes | 0.5 | 4.8; 11; 32 | 1.8; 6.3 | 63%; 16%; 76%; 3% | Loading 41%, verifying 50% |
| Ready | 2 | 9.4; 20; over 60 | 4.5; 15 | 62%; 16%; 78%; 3% | Loading 28%, verifying 66% |
| Verified | 17 | 27; 55; over 60 | 26; 55 | 57%; 15%; 47%; 2% | Loading 11%, verifying 45%, done 42% |

**The tail follows the processors that the hosts took.** These are the clusters with three in the rack and none down before, by the most that one of their five machines lost in the first ten seconds.

| It lost | Clusters | First write: median; 90%; last | Within 1 s | Full rate: median; 90%; last |
|---|---|---|---|---|
| Under 15% | 50 | 0.42; 0.64; 0.74 | 50 | 1.0; 2.0; 9.9 |
| 15 to 30% | 108 | 0.47; 0.87; 2.3 | 103 | 1.5; 2.0; 8.5 |
| Over 30% | 401 | 0.72; 1.7; 3.9 | 295 | 2.0; 4.5; 26 |

That does not excuse all of it. Even the first row has a cluster that needed 10 s for its full rate. And in the first second the returning nodes spend most of their time loading values, which a first write does not need.
The load was also more than these machines could bear, as the p99 before the outage shows. We kept it, since a lighter one would have flattered the comparison.

**The drill reported five violations, which were its own fault.** The five doomed clusters took writes, where they should have reported a loss. But the drill had not found the entry that it was to ruin: of their 15 returning nodes, it had damaged one.
It [looked only in the newest 64 MiB](changes-to-the-tests.md#the-drill-did-not-find-the-entry-that-it-was-to-ruin), which empty segments now fill. Our rehearsal had too few clusters to have a doomed one. So **this run does not show that a loss is reported.**
Two doomed clusters of the same size on one machine do, with the drill mended.

**One check did not finish.** A node of cluster 549 gave no answer in time to the final reading of its keys. Two of that cluster's machines had just lost 55% and 33% of their time. We did not keep that node's log, so the cause is not known.

## Nine full clusters on five machines

**The rate did not last, and this run cannot say whether it would on steady machines.** The hosts took 21% of the processors, against 2 to 4% in the run before, and a write took 89 ms at the median before the outage, against 36.

| Phase | Limit | Machines: half; last | At 1a758c18 | Until then: computing; taken by the host; disk; link | Meanwhile the returning nodes were |
|---|---|---|---|---|---|
| First write | 0.15 | 0.90; 0.90 | 0.38; 0.41 | 58%; 21%; 83%; 12% | Starting 14%, proving 67%, loading 16% |
| Full rate | 1 | 11; 12 | 5.0; 9.0 | 61%; 21%; 86%; 28% | Proving 11%, loading 75%, verifying 13% |
| Votes | 2 | 18; 19 | 31; 38 | 62%; 20%; 88%; 32% | Loading 59%, fetching 9%, verifying 25% |
| Ready | 12 | 39; 43 | 37; 42 | 60%; 23%; 82%; 32% | Loading 27%, fetching 26%, verifying 44% |

The rate fell 79 times, for 134 s in all. Members that had been away voted in half the time. The only change aimed at that [stores a fetched checkpoint with fewer writes](../what-a-vote-waits-for.md), but one run on other machines does not prove the cause.
