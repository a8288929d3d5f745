# Write our own consensus core

## Problem

Raft assumes that a node never forgets what it has synced. caulk exists for the cases in which that is false. A node's
log may have holes where entries were damaged. It may go backwards, because the disk dropped a write that it had
reported as synced. So a node must sometimes be disbelieved, and a vote that was already counted must be retracted.
Quorums differ too: caulk counts [four nodes of five, or three that hold a permit](four-node-quorums-and-permits.md).
Could an existing Raft library do that?

## How we knew

Before writing any code we read the two main Rust libraries, raft-rs and openraft. Without a fork, neither can hold a
log with holes, match entries by hash, or retract a counted vote. This is a decision from reading. Neither library was
built on, or measured.

## Options

| | Cost |
|---|---|
| Fork a library | The changes reach its log, its elections and its quorums |
| Wrap a library: repair before it starts, and filter its messages | The wrapper would be a second consensus protocol, which the library's tests do not cover |
| **Write a state machine with no I/O** | About 4,000 lines when it first ran, and 6,400 at 0785927 |

The rules were first checked in [a small executable model](../crates/model/README.md), and the core departs from that
model in one way. A recovering node learns from its peers which log it should have, its *target*. The model overwrites
the entries that differ one by one, and cuts off the rest last. The core cuts as soon as it has a target, so that
whatever a recovering node holds is part of the history that it answers for. With that one change the model ran
2,500,000 schedules (45.9 million power losses, 12.1 million recoveries) with no violation.

Cutting early has a cost. What is cut is evidence of how much the node may have acknowledged. So the node saves a bound
on that, `acked_at_most`, in its metadata from the moment that it is in doubt. A wiped node is the case in which the
bound is infinite.

## What failed

- **Founding a node on a peer's word.** `caulk init` first reserves every member and then founds them. A reserved node
  was going to found itself on hearing from a founded peer. But a second `init` can reserve a wiped member of a running
  cluster, which would then count as healthy without having recovered. We found this on paper. A reserved node now only
  waits.
- **Learning of a commit from any source.** It looked harmless. But a node that knows of a commit from a later term than
  its own can be sent a conflicting entry by a stale leader. It would take that for proof of two histories, and halt the
  cluster. It now adopts the term together with the commit.
- **Reporting a loss as soon as two surveys of the peers agreed.** In the first chaos runs all five nodes reported
  `lost` for 100 ms, while one node fetched a chunk of a checkpoint, after which it could vouch for the others.
  `DATA_LOSS` ends an etcd watch for good, so even 100 ms does harm. A node's answer to a survey now says whether it is
  still repairing, and the verdict waits for it.
- **Believing the memo whenever its run id matched the disk's.** The *memo* is a record in the machine's memory, by
  which a restarted process knows that it did not lose power. The simulator moved a disk to a second machine, let it
  make promises there, and then put a *copy* from the first run back on the first machine, whose memo still matched. The
  node voted with old permits, and the cluster halted over two histories (1 seed in 182,000). A copy of a directory is
  now never taken for the disk that a memo describes.

## Decision

Our own core. Three ideas keep it small.

- **Everything that is missing is a hole.** A node has a *chain* (the history that it answers for) and *holdings* (the
  entries that it has intact). Damage shrinks the holdings. Recovery, a memo, and catching up past trimmed log each
  replace the chain. One function, `adopt`, is the only way in which a log is cut, and one fetcher fills the difference.
  Our first sketch had snapshot transfer, recovery and repair as three mechanisms. They turned out to be one.
- **A healthy node keeps no separate record of how far it has synced.** Metadata is written only after the entries
  before it are synced, so `synced_to` is simply the end of the chain in the metadata. The rule "lower `synced_to`
  before a cut" is then only the order of two writes.
- **Messages are held back by construction.** Nothing leaves a node while one of its writes is unsynced, so no code path
  can promise early.
