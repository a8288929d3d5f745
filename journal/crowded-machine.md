# Batches and wake-ups on a crowded machine

## Problem

Our reference machine runs 45 nodes on one disk. With nine clusters at 8,000 writes a second each, the p99 was ten times
that of one cluster alone. Against 0785927 we wanted 0.8 of the CPU for a write and 0.75 of the p99, with no flag to tune.

## How we knew

`caulk-lab compare --scenarios full-machine` with 10 GB of disk, which gives logs of about 125 MB. All builds were
without link-time or profile-guided optimisation, and each run had a fresh virtual machine of 32 cores. Those differ
a lot, and so does one machine from minute to minute, as its host takes processors away. So the variants were switches
that all nodes turned by the clock, every 0.3 to 0.8 s within one run of 30 to 56 s. **Only figures of one run can be
compared.** Each variant had 4 to 6 s, so a p99 is good to about a fifth.

The processors were not full: the nodes took 13 to 16 cores, and the generator 6 or 7. But each leader began a batch as
soon as its last was committed, so the disk always had a queue. A node reads no socket while it syncs, and a write then
waits behind a slow sync at each node that it passes.

## Options

### A gap between batches, and followers that hold requests back

The first run. Its host took 2 cores on average.

| | CPU a write, µs | p50, ms | p99, ms |
|---|---|---|---|
| As it was | 178 | 24.3 | 48.6 |
| A gap of 1.5 times the usual commit, 8 ms at most | 198 | 17.3 | 38.9 |
| Twice the usual commit | 194 | 18.8 | 43.3 |
| A fixed 3 ms | 186 | 23.7 | 60.2 |
| Waiting up to 30 ms for the commit before, not 8 | 178 | 24.5 | 52.5 |
| A follower forwards at most once in 1 ms | 183 | 26.4 | 57.3 |
| It forwards only with an acknowledgement, or on an answer | 174 | 28.0 | 97.8 |
| Clients always on the standby thread | 225 | 27.9 | 59.1 |

A gap lowered the latency, and *raised* the CPU. On an empty machine, twice the commit time also cost 0.45 ms of the p50.

### A gap that follows the queueing, and naps

The *queueing* in a commit is the usual commit's time, less one and a half times the quickest of the last second or two.
We meant it to be zero on an empty machine, on a disk that is slow but has no queue, and across a long link. The leader's gap is a
multiple of it. In a *nap*, a node ignores its clients' sockets, but wakes for its peers. In this first version, a nap's length followed the
queueing in that node's own clients' writes, measured in the same way.

CPU in µs, p50 and p99 in ms. The third run had 18 threads in the generator, and the others 9.

| Gap, in queueings | Nap, in queueings | A quiet host | Its host took 2 cores | Half a core |
|---|---|---|---|---|
| None | None | 225, 11.6, 30.5 | 181, 29.2, 104 | 206, 16.1, 45.6 |
| 5 | None | 232, 10.2, 26.9 | | |
| 5 | Half, 4 ms at most | 210, 9.9, 31.6 | 172, 24.2, 71 | 194, 14.0, 28.3 |
| **10** | **One, 8 ms at most** | 182, 11.3, 33.0 | 160, 26.1, 63 | 183, 14.7, 32.1 |
| 20 | One, 4 ms at most | | 162, 27.8, 74 | 170, 18.3, 31.7 |

In the last two rows a queue of 128 kB ended the gap. We kept the usual 64 kB, since only smaller batches are timed.

They cost little where the machine is not crowded. These are without and with a gap of 5 and naps of a half:

| | Without | With |
|---|---|---|
| One cluster: p50, p99 | 2.54, 4.2 | 2.50, 4.0 (2.48, 4.8 with 10 and one) |
| Every sync 2 ms slower: p50, p99 | 12.7, 21.9 | 13.0, 22.4 |
| Writes a second from 16, 100 and 1,000 clients | 5,980, 21,900, 93,600 | 5,870, 21,800, 92,000 |

### Naps that end just before the next batch

A follower does not know when the leader's gap ends, so its nap often ends just after a batch has left. We tried telling it:
each batch of answers said how much of the gap was left, and the follower napped until a *lead* before that. This was four
clusters with their files in memory, a gap fixed at 8 ms, and a machine that other work kept busy.

| The nap | CPU a write, µs | p50, ms |
|---|---|---|
| Follows the queueing, as above | 133 | 11.2 |
| Always 8 ms | 129 | 12.3 |
| Ends with a lead of 0.6 ms | 139 | 12.0 |
| 1 ms | 145 | 10.1 |
| 2 ms | 154 | 8.0 |

We had expected the CPU of the longest nap with the latency of none. But a short lead misses the batch, and during a long
one the node wakes for each request. That is one more point on the same curve, for a field on the wire, so it was not kept.

### Clients that wait for their answers

The trial above with 100 clients had been on a quiet machine, where there is no gap. On a busy one, the gap nearly halved
their writes. Such clients send nothing until they are answered, so a gap gathers nothing and only delays them. The leader
can tell: all of them end up in one batch, and no write arrives while it is being committed. It then leaves no gap for 5 s.
Followers could not tell, so the leader now announces its gap, and a nap is half of that.

| Three builds at once, on a busy machine | Writes a second from 100 clients, three runs |
|---|---|
| 0785927 | 13,880, 13,670, 13,730 |
| The gap | 7,500, 7,230, 7,670 |
| No gap for such clients (0fccbe3) | 12,770, 11,760, 12,930 |

At first a verdict took 32 expected writes, which one commit can supply. That took a steady stream for such clients about
once in 250 verdicts, so it now takes eight commits too.

### Queueing that does not count

We had also been wrong that an empty machine has no queueing. A cluster's own checkpoints cause some, and ten times a
little is a lot. These runs had a checkpoint every few seconds, on a machine that did nothing else. CPU in µs, p50 and
p99 in ms:

| The gap | One cluster | One cluster, again | Four clusters |
|---|---|---|---|
| None | 364, 3.10, 6.0 | 340, 2.54, 4.9 | 305, 5.86, 13.8 |
| 10 times the queueing | 250, **6.14, 17.3** | 278, **3.21, 11.6** | 243, 8.19, 23.7 |
| 10 times what exceeds 1 ms | 354, 3.13, 6.4 | 338, 2.51, 4.3 | 303, 6.30, 21.2 |
| **20 times what exceeds 1 ms** | 372, 3.25, 6.0 | 342, 2.54, 4.8 | 281, 6.53, 28.0 |

With 2 ms of queueing, the last row gives the same 20 ms as before. Naps of four fifths of the gap made no clear
difference. Nine clusters with such frequent checkpoints overloaded the disk whatever the gap, and told us nothing.

### Queueing that is not ours

Then a lone cluster had a median of 25 ms for a whole run, and half its usual CPU. The host of that virtual machine was taking 2.3
cores away. The leader saw queueing and left the longest gap, which did nothing to shorten the queues. It cannot tell whose they are, so the
harm needs a bound. We had tried one on a busy machine, with a gap of ten times the queueing:

| The gap | One cluster | Four | Nine |
|---|---|---|---|
| None | 313, 2.83, 8.1 | 235, 5.95, 13.3 | 149, 19.8, 69.6 |
| 20 ms at most | 164, 8.13, 16.3 | 158, 9.79, 20.9 | 122, 18.4, 35.1 |
| **Twice the usual commit at most** | 268, 3.90, 8.4 | 195, 7.52, 14.3 | 131, 15.4, 40.7 |

The bound keeps two thirds of the gain in CPU for nine clusters, and removes most of the harm to one.

## What failed

- **We guessed that fewer batches would save CPU.** But a thread that is stuck in a sync already gathers its clients'
  requests, and reads them in one go. Free it, and it wakes for each. Naps do on purpose what the slow disk did by accident.
  For the same reason, [recycling segments](recycling-segments.md) unloads the disk but does not lower the CPU here.
- **We guessed that forwarding in bunches would save a tenth.** It saved 2% at best, since the follower still wakes for
  each request, and it made the tail longer.
- **We doubted the standby thread,** since [one thread had had the worse p99 among 45 nodes](cpu-per-write.md). With
  clients always on the second thread, a write cost a quarter more CPU there and a fifth more alone, and no latency fell.
- Boxing a call's future of 3.7 kB before hyper moves it showed no gain that we could measure.

## Decision

A gap of twenty times the queueing beyond 1 ms, but at most two commits or 20 ms, and naps of half of it. Against the same
build without them, the first version of that took 11 to 19% less CPU. Its p99 was a third lower when the host was busy, and no lower
when it was quiet. The gap has had three faults since, each a slowdown where the machine was not crowded by caulk. If it has a fourth, delete it.

**That did not reach the targets.** [The results](findings/results-of-0-1-performance.md) have the final figures. The same code needs 60 µs
for a write at saturation, and the profile is as flat as there: a third is in the kernel, half of that in sleeping and waking, and 14%
is copying and allocating. Our reading is that 45 processes keep emptying each other's caches.

Nor does it help on a disk with a cap on its operations, where waiting for the commit before already sizes the batches. With five
nodes sharing 3,000 operations a second, at 2,000 writes a second, the p50 was 16.9 ms (16.8 to 18.6) at 92ae161 and 18.8 (16.8 to 19.2)
at 0785927. The p99s were 67 and 69 ms.

[The beat](the-beat.md) has since taken the place of gaps.
