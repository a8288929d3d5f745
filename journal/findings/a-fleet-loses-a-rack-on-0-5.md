# A fleet loses a rack, on release 0.5

## The questions

Each was written down before any machine was borrowed. They need separate machines for [the same reasons as before](../where-the-time-goes.md#the-questions).

1. Where does the time of nine full clusters go before the work on speed, when each member has its own disk and link? That takes five machines.
2. The same afterwards, on five machines again.
3. How soon is the slowest of 600 clusters back afterwards, and does a machine that its host starves still hold up the clusters that have a member on it? The first user has 45 nodes on 16 cores. The machines to be had have 8, so to give each node its share takes 161.

The method and the limits are those of [the first runs](../where-the-time-goes.md#method). Each question got one run, and none was repeated. *Before* is 5fc2b447 and *after* is 3fa2bcbd. Times are seconds since the power's return.
No run lost a write, gave a wrong answer or refused needlessly.

## Nine full clusters on five machines

    caulk-lab rack-share --clusters 9 --busy 9 --log-size 2GB --disk 200MB --dark 60s --down 3,2,1 --patience 75s --trace

**The full rate is back in 4 s where it took 31, but members that were away vote no sooner.** The two runs had different machines, and the hosts took more from the first, so not all of the gain is ours.

| Phase | Limit | Before. Machines: half; last | Computing; taken by the host; disk; link | After. Machines: half; last | Computing; taken by the host; disk; link | Meanwhile, after, the returning nodes were |
|---|---|---|---|---|---|---|
| First write | 0.15 | 0.92; 1.08 | 58%; 21%; 91%; 17% | 0.42; 1.00 | 63%; 3%; 99%; 23% | Starting 11%, proving 53%, without a leader 13%, loading 22% |
| Acknowledges | 0.15 | 2.2; 8.4 | 61%; 18%; 94%; 31% | 1.3; 1.6 | 67%; 3%; 98%; 29% | Starting 7%, proving 39%, without a leader 8%, loading 46% |
| Full rate | 1 | 15; 31 | 64%; 15%; 95%; 37% | 3.0; 4.0 | 67%; 4%; 99%; 37% | Proving 16%, loading 76% |
| Votes | 2 | 17; 18 | 63%; 16%; 95%; 32% | 17; 18 | 63%; 9%; 97%; 45% | Loading 58%, fetching 7%, verifying 30% |
| Ready | 12 | 31; 34 | 64%; 15%; 95%; 36% | 24; 27 | 63%; 10%; 97%; 39% | Loading 44%, fetching 13%, verifying 40% |

| | Before | After |
|---|---|---|
| A write before the outage, in ms: median; p99 | 46; 146 | 34; 96 |
| In the first 30 s | 138; 2,340 | 62; 2,100 |
| In the next 30 s | 69; 299 | 41; 111 |
| Later falls, and their seconds | 71, 139 | 18, 34 |
| The last member serves watches | 19 | **24** |

**The machines were busy, and their disks were the limit.** The first run decided the order of the work. In its first 30 s the five disks moved 266 MB/s for scrubbing, 204 for the logs, 136 for checkpoints, 113 for peers, 54 for the fill and 50 for values.
A log's write and sync took 5.3 ms, against 1.9 before the outage. So [background work now makes way](../the-first-seconds.md), and [a member that was away waits for fewer bytes](../a-member-that-was-away.md).

**The last to vote were again the members that had been away.** On one machine they now vote in less than half the time, but there the survivors' disks have no cap. Here the leader's fresh checkpoint queued behind the fetches that it would have made needless.
The members gave up waiting, and fetched and replayed the old log: they stored only 14 MB/s of checkpoints, where they had stored 26. [Its rank was raised](../a-member-that-was-away.md#wrong-guesses) after this run, and we have not gone back to five machines.

The last first write was that of a cluster with four members left, which had no leader for half of that second. We did not trace why.

## 720 clusters on 161 machines

    caulk-lab rack-share --clusters 720 --busy 32 --log-size 600MB --keys 100000 --dark 120s \
        --down 3,3,3,2,3,3,3,3,3,1,3,3 --already-down 1 --patience 60s --seed 310 --trace

**The targets are missed in the tail.** Of 595 clusters with three members in the rack, 546 took a write within 1 s, and 578 had their full rate within 5 s. [The results](../../docs/results/README.md#a-fleet-loses-a-rack) have the clusters' times.

**This is not the first user's full size, and it cannot be set beside [the run on 0.4](a-fleet-loses-a-rack.md) to show a gain.** Each node has twice the cores and twice the log that it had there, and the load is 305,000 writes a second where it was 177,000.
The full size has logs of 2 GB, for which these machines have no room, and 9.6 million writes a second. The hosts took 15% of the median machine's time, and 30 to 67% from 34 of them.

| Phase | Limit | Machines: half; 90%; last | Nodes: half; 90% | Until the 90%: computing; taken by the host; disk's share; link's share | Meanwhile the returning nodes were |
|---|---|---|---|---|---|
| First write | 0.15 | 0.87; 2.5; 5.7 | 0.33; 0.81 | 52%; 16%; 87%; 9% | Starting 7%, proving 11%, without a leader 3%, loading 79% |
| Acknowledges | 0.15 | 0.98; 2.9; 8.4 | 0.39; 1.0 | 51%; 16%; 87%; 8% | Starting 6%, proving 9%, without a leader 3%, loading 81% |
| Full rate | 1 | 2.0; 6.5; over 60 | 1.0; 2.0 | 49%; 16%; 90%; 6% | Loading 60%, verifying 31% |
| Votes | 0.5 | 2.1; 5.6; 23 | 1.3; 2.7 | 49%; 16%; 89%; 6% | Loading 69%, verifying 21% |
| Ready | 2 | 4.9; 16; 54 | 4.3; 7.4 | 46%; 17%; 89%; 5% | Loading 28%, verifying 68% |
| Verified | 30 | 45; over 60; over 60 | 44; over 60 | 41%; 20%; 67%; 2% | Loading 8%, verifying 69%, done 21% |

| A busy cluster's write, in ms | Before the outage | The first 30 s | The next 30 s |
|---|---|---|---|
| Median; p99 | 59; 799 | 55; 2,210 | 46; 2,180 |

The later p99 is probably that of the busy clusters that were left with three members, whose writes must age for 2 s.

**The last were last because of a slow machine, or of a fault that left no voter to spare.** In every phase, the last node stood on a machine that lost 59% of its time or more. The twelve clusters that were left with three members took 2.4 s at the median,
and the four slowest first writes are theirs. The others' slowest took 3.0 s. Here are the clusters with three in the rack, by their machines. A machine counts as starved if it lost 30% of the minute.

| The cluster has | Clusters | First write: median; 90%; last | Full rate: median; 90%; last | Later falls |
|---|---|---|---|---|
| No member on a starved machine | 156 | 0.30; 0.65; 2.5 | 1.0; 1.5; 5.5 | 310 |
| One, and all five members are up | 146 | 0.33; 0.76; 2.0 | 1.0; 2.0; 20 | 188 |
| One, and a member is down | 37 | 0.51; 2.4; 2.8 | 1.5; 3.5; over 60 | 53 |
| Two or more | 130 | 0.46; 1.3; 4.7 | 1.5; 3.0; 41 | 259 |
| Its clients on a starved machine | 126 | 0.37; 0.89; 5.7 | 1.0; 2.0; over 60 | 198 |

**The falls no longer follow the starved machines.** In [the first run](../where-the-time-goes.md#720-clusters-on-81-machines), 45% of the clusters had four fifths of them. Here a cluster with one starved member of five fell no more often than one with none.
A fall is judged against the cluster's own usual p99, which is lower on good machines, so that flatters the starved ones. Leaders [made way](../one-slow-machine.md) 381 times for a starved machine, and 162 times for other reasons, from the founding to the end.

## What stands in the way

| Gap | The measurement | A lead |
|---|---|---|
| The rate does not last among many machines | Of 1,185 falls, 893 were in clusters that take under 100 writes a second. The median one came 30 s after the return, lasted 1 s, and had a p99 of 530 ms. Scrubbing then read 120 to 175 MB/s on each machine, and all else came to under 70 | Not traced. The machines share their hosts' disks, and pauses of a host look the same. A run with the scrubber off would tell them apart |
| With four members, or two slow machines, a slow one is in every commit | The third and fourth rows above | None that keeps commits safe on four disks. Keepers are the remedy |
| With three members, the first write takes 2 to 6 s | A trio must age for 2 s, and then each write | That is the price of disks that drop syncs. Keepers avoid it |
| The first write takes 0.35 s, against a limit of 0.15 | The disks' shares are 87 to 99% used from the first moment, and returning nodes are proving for half of the time on five machines | None. Most of it is [the 2.2 MB that a node reads before its proof](../the-first-seconds.md#on-a-full-machine) |
| A member that was away votes after 18 s when its leader's disk is shared too | Above | The rank that has since been raised. In one cluster that took the vote from 8.4 to 6.2 s |
