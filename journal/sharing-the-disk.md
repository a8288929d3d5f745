# Sharing the disk by what it really gives

**Background work is paced by the delay of the logs' syncs, and a machine has only a few of its calls in flight.** No rate is configured.

## The problem

[The budget](machine-budget.md) believed in 900 MB/s. On a slower disk, or in a wave of checkpoints, background work starved the logs of a full machine, and [the fall fed itself](full-machine-trace.md).
That entry had rejected yielding to slow syncs on paper, since the p99 has risen by then. That is true of a rate alone. With a bound on what is in flight, it rises by a millisecond or two.

## The design

A second ledger, `share-1`, lies in the run directory. It has the budget's queues, counted in bytes. The budget's own file keeps its layout and is used only with `--recovery-budget`, so nodes of 0.3 share a cap with ours.
Without the flag, a node of 0.3 no longer counts our bytes. Our background work takes its work for another program's, and gives way.

| Part | Rule |
|---|---|
| The signal | Each node reports the time of its log's writes and syncs, every 40 ms. A write of over 256 KiB counts as less late, in proportion, or a follower that catches up would throttle itself |
| The base | It follows the syncs down within a second. It follows them up within 15 s, and only while background work is at its floor |
| The spare rate | Every 50 ms it is multiplied by 0.5 to 1.25, by how the lateness compares with an allowance. That is 2 ms, or half the base, or the time of one piece on a slow disk |
| Places in flight | As many calls as the spare rate needs, from 1 to 24. While clients write, each goes in pieces of 256 KiB |
| Urgent work | A start's reads and a quorum's repairs ignore the spare rate, and have at least 8 places |
| The floor | One call in flight for an eighth of the time, or 4% of what the logs write, or 2 MB/s. The classes keep their floors within that |
| Turns | Six checkpoints at once, and none begins while syncs are two allowances late. One waits for 15 s at most, and not at all if it is urgent or overdue |

Places and turns are leases, so a node that dies or is paused costs the others one of them, for 2.5 s at most. Work that the log needs soon is raised as before, and then waits for nothing.

A follower for which commits wait has no rule of its own. Its log's syncs slow its background work like any others.

## Options

| | Result |
|---|---|
| A second control loop, which found what the disk gets through by how often calls were refused a place ([the patch](sharing-the-disk-two-loops.patch)) | The two loops fought. On a modelled disk of 1,000 MB/s with a latency of 5 ms, scrubbing got 239 of the spare 750 MB/s |
| **Little's law in its place: the speed of a call, times three quarters of the places** | 476 MB/s there, and 749 once the places followed the whole spare rate |
| At least four places | On a modelled disk of 22 MB/s the p99 was 138 ms. With one it is 61, and scrubbing gets 14 MB/s in place of 13 |
| The least delay ever seen as the base | Not built. Clients' own queueing and other programs would hold background work at its floor for ever |
| Lock files as places | Not built. The kernel frees a dead process's, but not a paused one's |

## What each part gains

On the modelled disk of `budget/modelled_disk.rs`, where 45 logs write 300 MB/s and 27 jobs scrub. The disk has just halved, from 1,000 to 500 MB/s. A p99 of 9 ms is the logs' own beat.

| | p99, ms | Scrubbing, MB/s | With a backlog: scrubbing in its last 3 s, MB/s |
|---|---|---|---|
| A fixed 650 MB/s for background work, and nothing else | 283 | 220 | Not measured |
| All parts | 17 | 193 | 12 |
| Without the bound on places | 53 | 140 | 44 |
| Without pieces | 24 | 162 | 33 |
| Without the steering by delay | 16 | 200 | 44 |

**We had guessed that the steering would matter most, and the bound does.** On a disk that goes in order, the places and Little's law find the rate alone. The steering adds only that a backlog has the disk to itself.
It should matter more on a device whose reads stay quick while they slow its syncs, but we have not shown that. Turns were not measured by themselves.

## On a full machine

    caulk-lab rack-outage --clusters 9 --busy 9 --log-size 500MB --keys 100000 --dark 5s --lasting 25s --seed 91505 --trace

These are single runs, on virtual machines with 32 AMD EPYC cores that ran nothing else. The logs are half the size of the target's. A bad stretch is [as in the trace](full-machine-trace.md#method).
The *later* builds also [move fewer bytes](fewer-bytes.md). The last column is how long the processors waited for their host, in a run of about 2,500 s of theirs. No run lost a write.

| Disk | Build | First write, s | Full rate, s | Bad stretches | Later falls, and their seconds | Usual and later p99, ms | Waited, s |
|---|---|---|---|---|---|---|---|
| `1GB,500MB@20s`, filled like the load | Fixed budget | 0.82 | 5.5 | 89 of 227 | 12, 234 | 25, 3,211 | 3 |
| | Steered | 0.96 | 4.5 | 0 of 225 | 14, 14 | 28, 58 | 34 |
| | Steered, later | 0.90 | 5.0 | 0 of 227 | 0 | 29, 64 | 108 |
| `1GB`, large values | Steered | 0.84 | 4.0 | 3 of 225 | 4, 6 | 37, 104 | 4 |
| | Steered, later | 1.19 | 5.5 | 2 of 226 | 2, 3 | 37, 96 | 29 |
| The real one, large values | Steered | 1.16 | 16.0 | 124 of 279 | 25, 31 | 477, 811 | 15 |
| | Fixed budget, later | 2.6 | 10.5 | 202 of 256 | 41, 97 | 1,909, 3,703 | 121 |
| | Steered, later | 0.58 | 5.5 | 65 of 226 | 31, 31 | 367, 377 | 31 |

In the later run at 1 GB/s, every returning log was verified after 63 s. The disk moved 950 MB/s in the first 25 s and 1,000 afterwards, so little that was spare went unused.

## What is left

- **The real disk still has falls with large values.** It was behind before the outage, with 460 MB/s of log and fill, which wait for nothing. Fills come in waves of up to 550 MB/s, and take no place in flight.
- **The full rate takes 4 to 5.5 s,** and should take 4 at most.
- **A spare segment ranks behind repair and loading,** so a member that catches up still makes some on its own thread.
- **One cluster on its share of a disk, with no `--recovery-budget`, may be slower to its full rate.** With `--clusters 1 --log-size 250MB` it took 8.0, 18.1 and 11.6 s, against 4.5, 15.1 and 12.0 with a budget that was told the share.
  That machine had a load of 60 to 110 on 32 cores, so this needs a quiet one. `--tell-budget` gives the old arrangement.
- We did not run logs of 1 GB, `--dark 60s`, 600 small clusters, or a search for the most clusters. Pieces and places have not met a real cloud disk.
