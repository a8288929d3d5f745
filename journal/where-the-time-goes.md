# Where the time goes in a rack outage

[The runs on release 0.5](findings/a-fleet-loses-a-rack-on-0-5.md) have the newest tables, and what stands in the way today. [Those on 0.4](findings/a-fleet-loses-a-rack.md) came between.

## The questions

1. **Does a full machine keep its rate when its disk and link are its own?** On one machine, survivors and returning nodes share processors, a page cache and
   a disk, and a message takes microseconds. Five machines are the fewest that give each member of a cluster its own. They hold nine clusters at 8,000 writes a second with
   logs of 2 GB, and each disk is held to nine nodes' share.
2. **Which phase has the long tail when 600 clusters return together, and are the machines then busy or waiting?** One machine cannot hold 3,600 nodes, and five machines have no tail.

## Method

`caulk-lab rack-share --trace` reads each machine's kernel counters every 50 ms, and asks each returning node for its stage about four times a second. A machine is through a phase once all
its returning nodes are. Times are seconds since the power's return. The build is `--release` at 2e3ac692, whose nodes are those of d1a0d990.

The machines were virtual, with 8 cores and 24 GB of free disk. Their network is tunnelled through their own processors, with a round trip of 2 to 4 ms. **Their host took cores away:** in the large run
the median machine lost 10% of its time, and a quarter of them lost 30 to 60%. Such a machine also runs the clients of nine clusters, which then measure their own delay.

## 720 clusters on 81 machines

    caulk-lab rack-share --clusters 720 --busy 16 --log-size 300MB --keys 100000 --dark 120s \
        --down 3,3,3,2,3,3,3,3,3,1,3,3 --already-down 1 --patience 60s --seed 310 --trace

**This is not the first user's full size.** That needs 134 machines of about 16 cores and 115 GB each, which we could not get. Here each machine has the full 45 nodes and each node the full state, but the logs are 300 MB and not 2 GB.
The load is 177,000 writes a second and not 9.6 million: sixteen clusters take 8,000, and the rest from 4,000 down to 11. The rack holds three members of 600 clusters, and one or two of 120. It is spread over all machines, so about 23 nodes
return on each, and share 22 MB/s each. On five machines, a load four times as dense had a p99 of 4 s before any outage.

One run. No write was lost and no answer was wrong. Six clusters refused rightly, and **two waited needlessly** ([H2060](bugs/h2060-a-slow-fourth-kept-an-absent-voter-off-the-record.md), since fixed). The table leaves those eight out.

| Phase | Limit | Machines: half; 90%; last | Nodes: half; 90% | Until the 90%: computing; taken by the host; disk's share; link's share | Meanwhile the returning nodes were |
|---|---|---|---|---|---|
| First write | 0.15 | 1.5; 3.5; 7.3 | 0.64; 1.2 | 66%; 17%; 74%; 6% | Starting 12%, proving 13%, without a leader 2%, loading 72% |
| Acknowledges | 0.15 | 1.9; 4.7; 12 | 0.79; 2.1 | 65%; 17%; 76%; 5% | Starting 9%, proving 10%, without a leader 2%, loading 71%, verifying 9% |
| Full rate | 1 | 7.6; over 60; over 60 | 1.5; 5.5 | 53%; 18%; 41%; 2% | Loading 11%, verifying 41%, done 46% |
| Votes | 0.5 | 4.4; 11; 24 | 2.0; 4.7 | 61%; 18%; 78%; 4% | Starting 4%, proving 4%, loading 41%, verifying 50% |
| Ready | 2 | 8.1; 24; over 60 | 4.6; 16 | 59%; 19%; 76%; 2% | Starting 2%, proving 2%, loading 24%, verifying 69% |
| Verified | 17 | 25; over 60; over 60 | 25; over 60 | 53%; 18%; 41%; 2% | Loading 11%, verifying 41%, done 46% |

| A busy cluster's write, in ms | Before | The first 30 s | The next 30 s |
|---|---|---|---|
| Median; p99 | 55; 569 | 138; 7,900 | 56; 12,700 |

**The limits** are bytes at a node's 22 MB/s. Before the first write a node [must move 2.4 MB](the-least-that-a-return-needs.md), and make under 15 ms of round trips. It votes after reading its newest 8 MiB too, is ready
with 43 MB of state, and is verified after 390 MB. The full rate is judged by half seconds, and follows the clients' backlog, so 1 s is the least that the drill can show.

**Up to the 90% the machines were busy, and not waiting.** A thread was waiting for a core in two thirds of the time, and the links were nearly idle. In the first second, the mean machine moved these MB:

| The witness's check | Newest log | Replay | Values | For peers | The start itself | New log | Discarded with old spares |
|---|---|---|---|---|---|---|---|
| 139 | 102 | 63 | 55 | 38 | 28 | 28 | 644 |

Only the check, the start and part of what peers fetch come before a first write. The rest competes with them for both disk and cores.

**The last were last because of a slower machine.** In every phase but the full rate, the last node stood on a machine that lost 54 to 60% of its time. Of the clusters with three in the rack:

| The most that one of its five machines lost | Clusters | First write: median; 90%; last | Full rate: median; 90% | Later falls |
|---|---|---|---|---|
| Under 30% | 229 | 0.61; 1.0; 5.0 | 1.5; 3.0 | 207 |
| 30 to 45% | 100 | 0.69; 1.1; 3.5 | 1.5; 3.6 | 140 |
| Over 45% | 264 | 0.78; 1.8; 7.3 | 2.1; 8.1 | 1,329 |

The other cause is a fault. The twelve clusters that were left with three nodes took 3.2 s at the median, since a trio and then each write must age. Three busy clusters never reached the full rate.
The clients of two ran on a machine that lost over half its time, and the third had a member on one.

## Nine full clusters on five machines

    caulk-lab rack-share --clusters 9 --busy 9 --log-size 2GB --disk 200MB --dark 60s --down 3,2,1 --patience 75s --trace

Here each node has the first user's full log and load. One run. Nothing was lost or refused.

| Phase | Limit | Machines: half; last | Until then: computing; taken by the host; disk; link | Meanwhile the returning nodes were |
|---|---|---|---|---|
| First write | 0.15 | 0.47; 0.95 | 60%; 8%; 98%; 25% | Starting 12%, proving 65%, loading 21% |
| Full rate | 1 | 6.0; 8.0 | 61%; 10%; 98%; 27% | Proving 9%, loading 84% |
| Votes | 2 | 22; 24 | 59%; 12%; 97%; 29% | Loading 58%, fetching 8%, verifying 30% |
| Ready | 12 | 35; 39 | 60%; 12%; 96%; 34% | Loading 37%, fetching 21%, verifying 40% |

A member that was away while its cluster wrote needs a checkpoint to vote, and a minute of log to be ready. A write took 35 ms at the median and 105 ms at the p99 before the outage. In the first 30 s it took 93 and 2,100 ms, and then 55 and 420.

**The disk is the limit, and most of its bytes are not needed yet.** Before the outage, the fill of recycled segments took 212 MB/s of the five disks, and the log itself 193. In the first second each returning node filled a new segment
on its own thread, and some wrote a whole checkpoint. From the third second, scrubbing took 40 to 100 MB/s of each disk while members that had been away were sent 5 to 18 MB/s. Those members were the last in each later phase.

**The rate did not last:** it fell 63 times. Our first guess was the scrubber, since it keeps the disk 97% busy. But a write and its sync took only 2 ms more than before, as [intended](sharing-the-disk.md). The falls came when the host took 30 to 47% of one machine.
So this run cannot show that the rate lasts on steady machines.

### After milestones, and repair in slices

The same command and seed at 1a758c18, which has [milestones](milestones.md) and [keeps repair out of the clients' way](catching-up-beside-clients.md). One run, on other machines. Their host took less after the outage, so not all of the gain is ours.

| Phase | Limit | Machines: half; last | Before | Until then: computing; taken by the host; disk; link | Meanwhile the returning nodes were |
|---|---|---|---|---|---|
| First write | 0.15 | 0.38; 0.41 | 0.47; 0.95 | 65%; 4%; 94%; 9% | Starting 28%, proving 67%, loading 5% |
| Full rate | 1 | 5.0; **9.0** | 6.0; 8.0 | 70%; 2%; 97%; 28% | Proving 11%, loading 76%, verifying 12% |
| Votes | 2 | **31; 38** | 22; 24 | 67%; 4%; 97%; 35% | Loading 50%, fetching 10%, verifying 37% |
| Ready | 12 | **37; 42** | 35; 39 | 67%; 4%; 97%; 34% | Loading 46%, fetching 10%, verifying 42% |

A write took 36 ms at the median and 97 ms at the p99 before the outage, 65 and 2,100 ms in the first 30 s, and then 39 and 99. The rate fell 7 times, for 13 s in all, where it had fallen for 208 s. The later fill is gone: 1 MB/s, from 203.

**The members that had been away vote later than before,** and were again the last in every phase after the first write. [A later trace](what-a-vote-waits-for.md) points to the slices.

## What stands in the way

| Gap | The measurement | A lead |
|---|---|---|
| A member that was away needs 38 s to vote, for 43 MB of state | In the first 30 s the five disks gave 373 MB/s to scrubbing, and 75 to what peers fetched | Its fetches rank above scrubbing, so they seem to be bound by what it asks for at a time, or by its jumps. Trace one such member |
| The first write takes 0.4 s, and 0.6 s among 720 clusters | There the median node had opened its files at 0.13 s, had its target at 0.25 s and was proven at 0.44 s. The write came 0.17 s later | The witness could begin its check when the survey arrives, and not when it is asked |
| The full rate takes up to 9 s | In the first second, returning nodes filled 17 to 50 MB of new segments on their own threads on each machine, and some wrote a checkpoint | Keep a ready segment across a restart. Begin no checkpoint during a backlog |
| One slow machine slows every cluster that has a member on it | Those 45% of the clusters had four fifths of the falls | None yet. Part of it is the drill's own clients |

The second run on five machines had [H2062](bugs/h2062-a-node-spun-while-it-waited-for-a-segment.md), so a node that waited for a segment burnt a core meanwhile.
