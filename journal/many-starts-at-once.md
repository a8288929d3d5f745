# Thousands of nodes start at once

## Problem

`rack-outage --clusters 200 --log-size 4MB --rate 10 --already-down 1` must take a write in every cluster within 4 s, and be at its full rate
within 5. With 600 clusters, which start 1,800 nodes at once, the first write must come within 8 s. At 778d5a8a those took 9, 10 to 13, and 17 s.
**None of the three is met.** This page says where the time goes, and what the small changes gave.

## How we knew

On a virtual machine of 32 cores that did nothing else, we sampled the disk and the processors, profiled the whole machine, and timed each
phase from the nodes' logs. These are of the median node, in seconds from its start, with 778d5a8a's node.

| | 200 clusters, five runs | 600, one run |
|---|---|---|
| The process listens | 0.01 to 0.05 | 0.08 |
| Its files are open | 1.4 to 1.7 | 4.0 |
| It has a target | 1.8 to 2.1 | 5.3 |
| It is proven | 2.2 to 2.6 | 7.4 |
| It follows a leader | 2.7 to 3.1 | 8.7 |
| The median cluster's first write | 2.9 to 3.4 | 9.9 |

**The disk is the limit.** It reads 1.5 to 2.4 GB/s, or takes about 40,000 writes a second, and hardly writes while it reads. Its ext4 has no
journal, and we count three writes to a sync: the data, the inode and the flush. So it gives 13,000 syncs a second. The steady load of 200 clusters
already asks for more: 10 of the log and 4 of the metadata a second on each node. A sync then waits 35 ms, and with 600 clusters 120 ms.

| The roofline of 1,800 starts | Seconds |
|---|---|
| `exec`, linking and threads: under 10 ms of CPU each, on 32 cores | 0.5, beside the rest |
| Reading 4.5 MB each | 3.6 |
| 21 syncs each before an undamaged node follows a leader, 13 of them in four full saves of the metadata. More with damage | 2.9 to 4.5 |

So each megabyte that every node reads before the first write costs 0.8 s, even if it is read in the background, and each full save 0.4 s.
The aim of 3 s leaves a node about 1 MB and a dozen syncs.

## Options

| Change | What it gave |
|---|---|
| **Only syncs that reach the disk tell of its congestion.** Since version 2 the memo alone is written twice a second. That counted as a sync that took no time, which switched off the gaps, the longer lag of the metadata and the scrubber's pauses | Not measured by itself |
| **Later scrub passes wait once a sync takes 25 ms,** and not 120 | With the row above, the steady reads of 600 clusters fell from 420 MB/s to about 35, and those of 200 from 350 to between 140 and 370. The writes did not fall |
| **The status is published every 500 ms,** or within 20 ms of news. **The standby thread** waits four times the longest recent step. **The timer** is set again rather than ring over 20 ms early | Not measured one by one |
| **Nodes that are all blank ask each other every 2 s,** and not every 200 ms | A tenth of the packets, by arithmetic. Founding and filling 600 clusters took 65 to 78 s, where it had taken 74 once |
| **The drill asks at most 500 nodes a second** for their status | It can only make `slowest_whole_s` longer |
| All of these, on 42020737 with 200 clusters, one run each | 5% less CPU over the whole drill. The median first write stayed at 3.4 s, and the slowest went from 9.0 to 8.8 |
| A gap between small batches of 15 times the congestion, and not 5 (`GAP_PER_WAIT`) | The median first write of 200 went from 3.3 to 2.9 s in one comparison, and from 3.4 to 4.0 in the next. It would slow clients that wait for their answers on a slow disk. Not kept |
| A gap of 10 times what a sync takes beyond 5 ms | The usual median latency fell from 146 to 27 ms, and its p99 stayed. The median first write went from 3.6 to 3.3 s. One run. Not kept, for the same reason |

## What failed

- **We guessed that starting a process was dear.** A start listens after 50 ms, with its linking and its threads. The drill uses no TLS, so that was not measured.
- **We guessed that backing off would empty the disk's queue.** It stayed full. Leaders back off only as far as the queue makes them, and
  during the recovery it is the returning nodes that fill it.
- **Acknowledging before reading made the median worse here.** At b2a239d0 with these changes, 200 clusters had a median of 3.3 s, a slowest of 5.5 and their
  full rate after 7.8. With 600 the median was 11.7 and the slowest 16.2, and one cluster was not at its full rate after 25 s. A node opens after 1.0 s and 2.7 s.
  But the disk reads about 8 MB for each returning node before the median first write, where it had read under 5. Such a node reads 6 to 8 MB of its log of
  4.7 in its first two seconds, and its witnesses read theirs. We did not find out how much of that comes before the node acknowledges.

## Decision

The bold changes are kept, as they are small and cost nothing that we could find. They are not what the targets need. That is fewer bytes
and fewer full saves between a start and the first acknowledgement, on the whole machine. [That came next](the-least-that-a-return-needs.md).

Filling the logs for the drill was left alone. Four clusters of 2 GB took 81 s at 42020737, with the disk writing 1.1 GB/s.

## What one start costs at release 0.2

We traced every call to the disk in 20 of these clusters, at 98b5f4e9, and read the CPU from the scheduler's counts in another run. The machine had a load of 220, which swells the CPU. The disk was not congested.

| For each node | Until its cluster's first write | Each second from 7 to 12 s |
|---|---|---|
| A returning node's syncs | 14.8: 6.7 of the metadata, 6.2 of the log, 1.9 others | 16.5: 5.7 of the metadata, 9.9 of the log, 0.9 others |
| Its reads | 1.3 MB, of which 0.9 is blank space | 0.5 MB, mostly by the scrubber |
| Its CPU | 29 ms | 13 ms |
| A survivor's syncs | 3.7 | 16.2 |
| Its reads | 2.2 MB. One of the two reads the whole log for the others | 0.7 MB |
| Its CPU | 16 ms | 19 ms |

**A start now costs as many syncs as one second of the steady load, and the CPU of two.** So the steady load is the largest part, and no cut in a start would meet the limits.

- **The full rate does not last because this disk cannot give it.** 200 clusters ask for 16,400 syncs a second, and get 13,000. Between the first write and 7 s each returning node also reads 7.4 MB, mostly to verify its log.
  That is 4.3 GB in all, or two more seconds of the whole disk. 600 clusters ask for 49,000 syncs. This is arithmetic: we did not run 200 clusters without an outage.
- **The slowest cluster with four cannot meet 5 s there.** With seed 1, cluster 22 has one node down and one wiped. Among 23 clusters, its leader went on after 0.3 s, the trio had aged at 2.7, and the new directory counted at 4.9. The drill saw the full rate at 5.5.
  Both windows are safety rules.

Nothing was changed. These were looked at:

| | Would save | Why not |
|---|---|---|
| Glance at spare segments that are shorter than the search's 1 MiB | 0.6 MB of a start | It changes what a start can overlook, and only for tiny segments |
| A longer lag of the metadata | Up to a third of the steady syncs | That lag is what lets a start tell a lost entry from an unwritten one. It already grows with congestion |
| Call the silent member away, and not the wiped one | We expected a window, since the leader says that four keep up only at 7.2 s | Nothing. A member that is away still counts as a copy, so writes are quick from 4.9 s |
