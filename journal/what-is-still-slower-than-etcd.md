# What is still slower than etcd

## Problem

Release 0.3 was up to thousands of times slower than etcd on some ordinary loads. Each of those has had a cure or an attempt. This page says where each stands in 0.4, and what a search for further gaps found.

**Two targets are missed:** a lone put on slow disks, and the CPU for a write. **Three are not shown to be met:** three times the peak, single keys at old revisions, and distant members. Wide reads at old revisions are the worst new gap.

Every figure here is from a machine of 32 cores with a load of 60 to 190 from other work, with files in memory. etcd is 3.5.1, tuned as in `caulk-lab compare`. Trust the CPU more than the times, and neither to better than a fifth.

## Each load

These are single runs of `caulk-lab cliffs`, some minutes apart. The linked pages have what was traced and tried, and 0.3's figures.

| Load | Target | caulk | etcd | So far |
|---|---|---|---|---|
| Three times the peak | 70% of the peak | 54, 86 and 104% | No figure | **Not shown.** See below |
| [Late renewals](renewals-under-overload.md) | No stream or lease ends | None did, at 65,000 a second | A connection broke | Met |
| [Previous values](previous-values-ahead.md) | Twice the load's rate | 9.7 events for a read | | Met on its own page. No limited disk was tried again |
| [A half-busy machine](other-programs-bring-no-beat.md) | As etcd | 10.0 ms | 12.8 ms | Met, though no core was free |
| A lone put, syncs of 5 ms | Within a tenth | 13.8, 15.3 ms | 7.9, 8.8 ms | **Missed.** See below |
| A serializable read there | Within a tenth | 0.7, 0.8 ms | 1.2 ms | Met |
| [Single old keys](old-reads-of-single-keys.md) | 30,000 a second | 7,600, 9,700 | 15,300 | **Not shown.** See below |
| [Long prefixes](watch-index.md) | As short ones | 3.9 ms, and 4.5 for short ones | 5.0 ms | Met |
| [Puts beside lists](relief-threads.md), p50 and p99 | As etcd | 1.5, 87 ms | 4.1, 432 ms | Met |
| The same beside busy watchers | As etcd | 1.1, 83 ms. Their events took 4 s | A put timed out | Met for the puts |
| [Watches that resume](shared-catching-up.md) | About one reading | 296 MB for 200 MB of values, in 1.8 s | No end in 45 s | Met |
| Tails | About one reading | 1,409 reads for 1,000 appends | | Met |
| [Members 80 ms apart](a-window-for-far-members.md) | As etcd | 70 MB/s, short of CPU | The lab cannot run it | **Not shown.** Its own page has 252 against 276 |

## Three times the peak

If a refusal costs *r* and a write *w*, then at most (*w* − 3*r*) / (*w* − *r*) of the peak gets through. So 70% needs *r* to be under 0.13 *w*, or about 7 µs. [It had been 16.](deadlines-under-overload.md)

A refused call took a place in its connection, a future of 1.5 kB, and a status that was encoded afresh. It is now answered from its head, with headers that are made once. The rule for refusing is the same.
To time that alone, one client sent a lone node only puts with a deadline of a nanosecond. The figures are medians of nine turns of 6,000 calls.

| | Before | Now |
|---|---|---|
| CPU for a refusal, 10 calls at a time | 8.5 µs | 6.9 µs |
| 150 at a time | 7.2 µs | 5.8 µs |
| `caulk-lab cliffs deadlines`, in turn, with priority | 64, 83, 65% | 86, 54, 104% |
| A put's p99 in the next 2 s | 221, 207, 234 ms | 14, 545, 253 ms |

**So a refusal costs a fifth less, and the trial cannot tell the builds apart.** Do not take its figures for a pass. The old build gave 7 to 83% within half an hour, and no true figure is over 100%.
A client that is short of CPU sends late and in bursts, and the peak is measured in 3 s on a core that others use too. The trial now reports how much its client sent, but that fix was not complete for these runs.

What stands in the way:

- A refusal is dearer among a hundred connections than on one, probably because its memory has left the cache. In a profile of the old build under overload, `h2` with its tables had 26%, the allocator and copying 21%, and the kernel 15%. Only 11% was our own port.
- Most calls that failed were late, and not refused. A connection that is behind is read 1 kB at a time while many calls begin.
- We tried not counting refusals among those calls. It gave 58 and 77%, against 95 and 111% with them counted, which is as noisy as the rest. It would also weaken a guard against floods, so it was not kept.
- A node could leave some connections unread and serve the others. Those would then have seconds of dead calls to drain afterwards. It was not built.

## A lone put with syncs of 5 ms

The put waits for the leader's sync, and then for the followers'. [A patch of ten lines](sending-beside-the-sync.patch) lets the entries leave while the leader's write is in flight. Each cell has two runs of `caulk-lab cliffs light-load`, with every sync delayed.

| In ms | A lone put | A put at 500 a second |
|---|---|---|
| 0.3, one run | 13.0 | 22.1 |
| Now | 13.8, 15.3 | 20.2, 20.3 |
| With the patch | 9.7, 8.4 | 14.6, 14.8 |
| etcd | 8.8, 7.9 | 17.1, 16.5 |

So the second sync is the whole gap, and the patch would meet the target. **It is not safe, and was not kept.** With recycled segments, a plain power cut can then [stop a cluster whose disks did nothing wrong](sending-before-the-sync.md).
A leader could send early only while every voter says that it writes into freshly filled space. That needs a new field on the wire, a change to R2, and a new study of blackouts.

## The CPU for a write

The aim was 0.8 of 0.3's. The builds ran at the same time under one `caulk-lab cost`, without link-time optimisation.

| µs for a write, on five nodes | 0.3 | Now | With writes that leave a leader idle |
|---|---|---|---|
| 8,000 a second, three runs | 115, 126, 135 | 133, 140, 150 | |
| 10 a second, two runs | 6,275, 7,005 | 7,477, 7,602 | 5,938, 5,877 |
| The same, in a longer run of two clusters | 6,401 | 6,656 | |

**It is missed: a write takes 4 to 19% more than in 0.3.** We did not find where. Profiles of the two builds have the same shape, but for consensus, which rose from 3.5 to 4.5% of the samples. These runs are short, and a young log [pays for its stock in advance](costs-since-0-1.md).

- **Allocation is 10% of all samples, and copying 6%.** We traced each sample to its caller. The largest are a record (1.1%), the lists of a decoded transaction (0.9%), and the maps of headers that `h2` demands (0.6%).
  Those that the client port could spare come to about 2%, which is less than we can measure, so none was changed.
- **A quiet cluster pays for the quick heartbeats that follow each write.** [A patch](writes-leave-a-leader-idle.patch) leaves the leader idle, and takes 0.78 of today's CPU, or 0.89 of 0.3's. A silent leader then paused writes for 398 and 623 ms, against 598 and 614, at 10 writes a second.
  It changes how followers come to suspect a leader, and was neither simulated nor tried under load. So it was not kept.
- Only [a lane past `h2`](a-lane-past-h2.md) has come near the aim on a full machine.

## Every kind of call

[A script](every-call.patch) makes 139 kinds of call to a follower of five members, in turn on caulk and on etcd: 65 in gRPC, 63 in JSON, and 11 with `etcdctl`, which is a Go client. It ran with 3,300 keys of 700 bytes, and with 33,000.
Values, transactions, leases, users and permissions grew tenfold too. Most figures are medians of five calls. It checks only that a call succeeds. It leaves out changes of members and of the leader, `Observe`, and the deletion of users and roles.

With 3,300 keys, no call took over 4 ms longer than etcd's, except to add a user. With 33,000, these stand out from the noise:

| In gRPC | ms, caulk and etcd | CPU of all members, ms |
|---|---|---|
| **A whole range at an old revision, after every key has changed** | 845, 184 | 491, 120 |
| The same, keys only | 238, 78 | 222, 69 |
| The same, sorted by revision with a limit of 10 | 426, 120 | 245, 69 |
| The same, sorted by value | 660, 269 | 357, 162 |
| The same, with a filter that passes nothing | 341, 112 | 236, 75 |
| A put of 1 MB | 29, 22 | 22, 20 |
| A put that keeps such a value (`ignore_value`), in JSON | 17, 10 | 17, 14 |
| Adding a user, which hashes a password | 197, 163 | 78, 88 |

The old ranges are slower in JSON too, by 1.1 to 5 times. A count, or a page in the order of keys, is no slower than etcd's at an old revision. Every other call took no more CPU than etcd's.
Some of those still took longer, which we put down to the machine: a login (243 against 178 ms), a lock (12 against 5), a read of 1 MB in JSON (16 against 9), and a lease's keys (23 against 17).

`caulk-lab services` ran once on each with 7, 70 and 700 clients, and caulk took less CPU in all but one of the 30 rows. That one is a renewal with 7 clients, which took 1.7 ms against 0.7, since [a majority must confirm it](renewals-without-entries.md).
With 70 clients it took 5.1 ms against 2.2. With 7, a put and a lock also took half as long again as etcd's. On a quiet machine [they have been level](each-service-beside-etcd.md).

### Reads at old revisions

etcd has every old version in its index. caulk [finds each in the log](reading-old-revisions.md), at about 7 µs for a changed key. In the profile, 16% was comparing keys, in three ordered collections and the view's tree.

[A patch](hashing-sought-keys.patch) hashes two of the collections, and replaces a key in the view where it was removed and inserted again. These are medians of nine calls in turn.

| CPU for one read, ms | Before | With the patch |
|---|---|---|
| 25,000 keys, without and with their values | 174, 212 | 164, 180 |
| 33,000 keys | 395, 261 | 324, 219 |

We had guessed that it would halve the time. It saves 6 to 18%, since the misses of the cache only moved to the hash tables. It passed the store's tests and 120 seeds, but the simulator's scripts had not all run when the release was frozen. So it was not kept.

The cost doubles in some reads of 33,000 keys. We suspect that a first try then outgrows its 32 MiB just before it ends, since `seems_larger_than` leaves out the 128 bytes that a search spends on each key. That is the next thing to try.

A read of a single old key took 155 to 190 µs of CPU, against etcd's 80. It reads and verifies 92 kB, since the trial writes its keys in large transactions. Decoding is only about a fifth of the profile, so decoding just the wanted key would not close the gap.
