# Sharing a machine's disk without a daemon

The fixed rate that this describes is now only the optional cap. [By default, the rate follows the disk](sharing-the-disk.md).

## Problem

Our reference machine runs 45 nodes of different clusters, each its own process, with 90 GB of log that takes 90 s to
read. After an outage all of them want the disk at once. The few megabytes that give a cluster its quorum must go first.
There is no daemon to arbitrate, and any process can die or be paused at any moment.

## How we knew

From that arithmetic. [The rack drill](recovery-short-of-bytes.md) later showed what the first budget got wrong.

## Options

Only the last was built. The others were rejected on paper.

| | |
|---|---|
| A shared token bucket | It has no order. Whoever asks first wins, and 45 background scrubbers outnumber one urgent fetch |
| A table of waiters with their priorities | It needs expiry for dead entries, and polling by everyone who is not first |
| Lock files as shares | The kernel frees a dead process's, but not a paused one's. They bound concurrency, not bytes |
| **A shared ledger with two running totals for each class of work: bytes asked for, and bytes served** | Whoever reads it shares out the time that has passed, most urgent class first. A waiter holds only a number, and can work out how long to sleep. It names no process, so nothing needs to expire |

The ledger's lock is held for one read and one write, and is given up on after 25 ms.

We measured it with `caulk dev -- --recovery-budget RATE`, before clients' writes were counted: five nodes with 152 MB
of log each, one run each, on a busy machine. The bytes are from `caulk_budget_bytes_total`.

| Restart | Until all were verified and loaded | Drawn from the budget |
|---|---|---|
| No limit | 2.0 s | 941 MB |
| 100MB | 13.9 s | 1,384 MB, which is 99.6 MB/s |
| 100MB, one node wiped | 12.7 s | 1,268 MB, which is 99.6 MB/s |

The wiped node served after 6.1 s. By then repair and loading had drawn 551 MB, and the scrubbers 73 MB.

## What failed

- **A fixed margin for clients' writes.** At first the budget was 600 MB/s, well under the reference disk's rate. The
  margin was too small for busy clusters, and wasted on a cluster that is down. Yielding when syncs get slow was
  rejected on paper: by then the neighbour's p99 has already risen.
- **Leaving the reads of a start outside the budget.** [A rack's starts filled the disk's queue](the-neighbour.md).
- **Ranking repairs by what they still lack** [was bad for the slowest cluster](recovery-short-of-bytes.md).
- A weakness remains: a fetched byte is charged at both ends, which on one machine is twice.

## Decision

The ledger, with a default of 900 MB/s, and these rules.

- Whatever a node's disk moves that no job paid for is entered as its clients', afterwards and without waiting, and is
  served first. Clients get three quarters at most, so a budget that is set too low cannot stop a repair.
- A leader's loading of its state counts as its clients' too, since [every write waits for it](bugs/h83-a-leader-waited-for-the-budget.md).
- A follower's waits its turn. That, and a burst for clients, are in [a later entry](a-follower-returns.md).
- What a node reads as it starts comes before all other recovery, and waits for at most half a second.
- The least damaged node goes first, by powers of two of what it lacked when its repair began, so that the ledger has a
  fixed size. Followers that load their state come after repairs, and are ranked likewise.
- A job pays *while* it works. If it paid first, an urgent job's class would be empty during each of its reads, and
  scrubbers would take that time.
- Strict priority would starve checkpoints, and logs would then grow without bound. So repair and scrubbing keep 5%,
  checkpoints 12% and every other class 1%. These shares are judgement, not measurement.
- Scrubbing pays more than it reads, so that the disk's queue stays short. It took half of what was left, and [now takes two thirds](a-follower-returns.md).
