# What clients notice when nodes fail

Five nodes take 8,000 checked writes a second from clients on the nodes that survive. Then something fails. A *silent*
node drops its packets and closes no connection, as a machine does when it loses power. The figure is the longest gap
between two acknowledged writes. **No run on this page gave a wrong answer or lost a write.**

**The rows in which only three nodes are left are out of date.** [They now take longer](results-of-0-1-promises.md#what-a-fix-cost).

    caulk-lab failover

At 9879570, three runs each, on a virtual machine of 32 cores that ran nothing else. The figures for 0785927 and etcd are
from an earlier check on another machine.

| Failure | Each run, ms | Failed calls | Limit (aim) | At 0785927 | etcd |
|---|---|---|---|---|---|
| The leader is killed | 18, 14, 19 | 0 | 50 (20) | 21 ms; 113 calls fail | |
| The leader goes silent | 166, 161, 163 | 0 | 300 (150) | 1.1 s; 8,400 fail | about the same |
| A labelled rack of two followers goes silent | 175, 180, 177 | 0 | 400 (200) | | |
| The same rack holds the leader | 199, 203, 184 | 0 | 400 (200) | | |
| Two followers go silent, without labels | 3,158, 3,175, 3,100 | 0 | 3,500 (3,100) | 3.1 s | 0.05 s |
| The leader and a follower, without labels | 3,044, 3,063, 3,097 | 0 | 3,500 (3,100) | 3.2 to 4.3 s | 1.1 s |
| Two followers pause for 0.8 s in every 0.9 s: the p99 after 5 s | 17, 15, 12 | 0 | 50 (10) | a median of 372 ms | a median of 5 ms |

Every limit is met, and four of the seven aims are missed by a little. Without labels, two silent nodes cost an election timeout and then
the 2 s in which [permits](../../docs/internals/versions.md#what-older-versions-have-left) age. etcd needs no permits, and is far quicker there.

An earlier build, on busier hosts, [missed three of these limits](../quick-suspicion.md). A node that has
lately been late itself waits longer for its peers, so expect longer gaps on a machine whose disk stalls.

## With keepers, and without

    caulk-lab failover --cures none,keepers,rack,no-window --scenarios rack-silent,leaders-rack-silent,one-returns-damaged,three-rebooted-in-turn,keeper-cost

These are of a release build of f4e87a68, on a virtual machine of 32 cores. First, one cluster with two keepers had the machine to itself (`--watch 6s`).

| Failure | Each run, ms | Limit (aim) | The p99 before and after, ms |
|---|---|---|---|
| A rack of two followers goes silent: the longest gap | 14, 19, 13 | 300 (30) | 5.3 to 5.7, 5.9 to 5.8, 16 to 24 |
| The same rack holds the leader | 158, 172, 174 | 500 (200) | 6.1 to 5.6, 6.5 to 6.6, 25 to 23 |
| Of a rack of three, one returns damaged: the first write | 76, 106, 94 | 500 (200) | |
| The same, after the leader was moved into that rack by hand | **587, 736, 596** | 500 (200) | |

No call failed. **The last row misses its limit.** An election needs the vote of the node that returned, and by default that first verifies its log for up to half a second.

Then four clusters shared the machine and its disk, one for each cure (`--watch 9s`). Their healthy p99 ranged from 6 to 222 ms, and in the second run the host took much of the CPU.

| Each run, ms | The default | Two keepers | `--survive-power-loss-of rack` | `--fsync-window 0` |
|---|---|---|---|---|
| Two followers go silent: the longest gap | 3,126, 3,191, 3,121 | 27, 43, 37 | 3,127, 3,791, 3,144 | 1,095, 1,761, 1,113 |
| The p99 before | 9, 101, 32 | 10, 61, 35 | 9, 111, 40 | 9, 105, 42 |
| The p99 from 4.5 s after | 2,163, 2,245, 2,146 | 35, 52, 45 | 9, 86, 34 | 9, 77, 34 |
| The leader's rack goes silent: the longest gap | 4,862, 5,070, 4,542 | 177, 178, 214 | 2,497, 2,426, 2,600 | 404, 668, 705 |
| The p99 before | 8, 8, 12 | 8, 38, 25 | 30, 13, 111 | 28, 13, 124 |
| The p99 from 4.5 s after | 6,881, 7,143, 6,554 | 13, 142, 30 | 14, 17, 19 | 15, 16, 16 |
| One of three returns damaged: the first write | 2,705, 2,319, 2,128 | 97, void, 119 | 2,257, 2,386, 2,393 | 224, void, 305 |
| Three voters are rebooted in turn: the slowest write | 2,294, 2,507, 2,277 | 67, 202, 73 | 42, 118, 208 | 37, 442, 202 |

In the two void runs, the leader changed before anything had failed. Calls failed only by default, when one of three returned: 2,111, 227 and none.

| Both keepers, while all five voters are up | Each run | Limit |
|---|---|---|
| Their share of the cluster's CPU, under load | 0.03%, 0.11%, 0.03% | 3% |
| The same with no client | 2.6%, 2.7%, 2.4% | 3% |
| The larger one's own memory, MB | 2.6, 5.0, 2.6 | 20 |
| The same with the pages of the program, which a machine's processes share | **20.6, 23.0, 20.1** | |

The shares leave out the leader's work for them. Peers had IP addresses and no TLS. [With host names](../a-keepers-disk-and-feed.md#what-failed) an idle keeper wakes more often.

## After a power cut

Three nodes lose power, so calls fail until one is back. The figure is from its start to the first write.

| Failure | Each run, ms | Limit | At 0785927 |
|---|---|---|---|
| Of a labelled rack of three, one returns, damaged | 171, 171, 171 | 1,000 | 2.5 s |
| One member is down already. Three others lose power and return whole | 325, 318, 295 | | waited for ever |

## Partitions

There are 54 shapes of silent partition that leave three nodes connected to each other, counting where the leader is. Each
ran three times at 508de9b, on 8 cores and without labels (`--scenarios partitions --watch 6s`). The limit is 4 s, and the aim 3.1 s.

| The partition leaves | Longest gap |
|---|---|
| The leader in reach of three followers | 3 to 26 ms |
| The leader in reach of none, and a follower in reach of the other three | 161 to 204 ms |
| The leader in reach of one, and some node in reach of three | 1.3 to 1.5 s |
| Anything else, so that three must wait for permits | 3.1 to 3.3 s, **and once 4.3 s** |

**One run of the 162 missed the limit.** It had the links 12, 13, 14, 25 and 35 cut. The simulator shows the same extra second in a few of 300
runs of that shape. Two trios are then possible, and a candidate that has its pre-votes gives a better rival one election timeout to win
first (`yields`, in `raft/election.rs`). Without that wait the extra second is gone, but rivals would split the vote. A node that
is cut off from the leader alone answers `no leader`, because it does not forward through a third.

## A busy machine

Quick detection must not mistake a slow leader for a dead one again and again. So nine clusters share a machine, and each is
offered 8,000 writes a second. In each, [one node is starved of CPU and another of disk](results-of-0-1-measuring.md#failover). The limit is
one election for each cluster in half an hour.

    caulk-lab failover --scenarios busy-machine

This is one run of half an hour, at 92ae161, on a virtual machine of 32 cores that ran nothing else.

| The first leader was | Clusters | Elections in each | Writes a second | Longest gap, s | Failed calls in each |
|---|---|---|---|---|---|
| Starved of CPU | 2 | 1 | 6,738 and 6,813 | 1.4 and 1.7 | 596,525 and 503,357 |
| Starved of disk | 2 | 1 | 6,856 and 6,839 | 2.2 and 1.9 | 452,734 and 502,317 |
| Healthy | 5 | 0 | 6,452 to 6,821 | 1.0 to 3.0 | 532,984 to 1,314,672 |

The limit is met. Only the starved leaders were replaced, [as intended](../starved-nodes.md). But clients do notice such a machine.
In the worst two minutes of each cluster, the median write took 73 to 92 ms. Of the 6.4 million calls that failed, 84% were refused
as "too many requests", and nearly all the rest timed out. A fifth of the clients keep calling the node that has a tenth of a core.

All nine longest gaps fell in the same two minutes, which suggests a stall of the whole machine or its disk. We did not trace it. In the
other 28 minutes, no gap was over 0.7 s.

## Changing the members

    caulk-lab change-members

Under the same load, a cluster grows from one member to five, has all five machines replaced, and shrinks to three. The
limit is a gap of 300 ms, with no failed call to a remaining member.

At a0d5c1f the longest gaps of three runs were 90, 133 and 152 ms, and no call failed. The longest comes as the second member
joins. No later step had one over 40 ms.
