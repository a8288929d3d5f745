# Repairing a log that is being trimmed

## Problem

A node keeps a bounded log. It writes a *checkpoint* (Raft's snapshot) of its state, and then the old entries are
trimmed. That makes two dangers for repair. What a damaged or lagging node needs can be trimmed while it fetches it. And
a disk that drops an fsync can take back the very checkpoint that justified a trim.

## How we knew

By reasoning at first, since [the model of the protocol](../crates/model/README.md) has no trimming. The simulator then
ran a wiped node behind a link whose round trip is longer than the time between trims.

## Options

**For a follower that is too far behind.** Raft sends it a snapshot and then the log, and meanwhile it counts for
nothing. That costs more in caulk, whose commits need four nodes. Only the last option was measured.

| | |
|---|---|
| Fetch the checkpoint, and answer only for the log after it | The node stays whole throughout. But old history would lose a copy with every replacement, and nodes would disagree on what is readable |
| Start at the trim point and be fed from there | It chases a moving start, and counts for nothing until it has 2 GB |
| **Jump to the leader's commit, and treat all before it as holes** | It acknowledges new entries at once. The holes are filled from all peers in parallel, and any that are trimmed meanwhile stop mattering. It may not vote until it is whole |

With 100 MB retained, a wiped node behind links of 12 MB/s was whole in 10 s, while 83,000 entries were trimmed under
it. With 2 GB it took 132 s, all of it without a vote. That is the price of fetching the old log too. A wiped node,
unlike a mere laggard, can acknowledge only once it has recovered.

**For who must have a checkpoint before a trim.** Four, to match commits, would let one dead and one slow peer fill
everyone's disk. A majority is enough, because no node deletes entries beyond its *own* checkpoint, and only once that
is too old for its disk to forget. So the two survivors of an outage can always rebuild the state, whether or not they
were in that majority.

**For keeping what a repair needs.** A source *pins* it. Pins need no protocol of their own: each fetch says what its
sender still needs, so a pin is renewed exactly while it is used, and a dead peer's lapses. A source that cannot serve a
fetch says what it has instead. Only the checkpoint in transit and the log after it are pinned. Losing older history to
a trim is progress.

## What failed

- **Taking the trim point from the log.** With every copy of the metadata gone, a node does not know the trim point, and
  the trimmed log looks lost. Our first fix took the highest trim entry seen at *any* boot. A quarter of the simulator's
  seeds failed, since that entry may be uncommitted. It is now taken only when there is no metadata. That is safe
  because a leader proposes a trim only once a majority has the checkpoint.
- **Three livelocks,** all found by that one simulated stage. 1. An offered checkpoint was gone before the first fetch
  could pin it. An offer now pins. 2. Each jump forgot which checkpoints were hopeless, and then which peers had
  refused, so a dead transfer was never given up. Only a new recovery target forgets those now. 3. A jump replaced the
  node's history with one that began after the checkpoint in transit. The two are now joined where they meet.

## Decision

A laggard jumps, a trim needs a checkpoint on a majority, and every fetch pins. [Keeping a transfer ahead of the
trimming](slow-transfers.md) took more work.

## Finer points at release 0.2

These complete [R8 and R9](../docs/internals/protocol-history.md#r8-checkpoints).

- A node without the manifest cannot tell which chunks it has. So a survey calls no checkpoint lost until that node has
  fetched the manifest and looked.
- During a change of voters, a trim needs a checkpoint that has aged on a majority of each set.
- A node deletes only what is below its own aged checkpoint. The exception is one whose chain starts beyond all its aged checkpoints, after a jump or a recovery. If less than twice
  the chain's length is free on its disk, it deletes the log before that start at once. Its fetches wait for that, if they might not fit.
- Every fetch *pins*, at its source, the log and the checkpoint that the asker still needs. A leader also pins for its
  live followers. A pin lapses ten election timeouts after the last fetch, and holds at most 1 GiB of log, and
  no more than the disk has free. A node that fetches a state renews its pins between fetches, until it has stood still for 60 election timeouts.
- A peer that cannot serve a fetch answers with its trim point and its checkpoints, so that the repair can move on.

The exception is safe because a chain never starts after its trim point, so a majority has aged a checkpoint that stands for all
that is deleted. The node's own checkpoint is only there so that it can rebuild its state alone, and this node cannot anyway: its old
log does not lead to its chain, and it does not serve until it has fetched a checkpoint. Pins protect no write, but only a repair's progress.

It is the aged checkpoints that make a trim safe, and not its commit. So in two cases an uncommitted trim entry counts,
where the alternative is a false report of loss: for a node that has no metadata left, and in a survey, if the log breaks
off before that point and a wiped member may have acted on it.
