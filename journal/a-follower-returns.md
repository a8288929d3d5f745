# A follower returns without starving the writes

## Problem

After a rack outage with full logs, the first write came within a second, and the full rate only after 46 s. It must come within 2 s, and last. The nodes that
return must also serve watches within 30 s, and have verified everything no later than before, which was 283 s.

## How we knew

From [the rack drill](rack-drill.md). The first fix of [H100](bugs/h100-a-follower-loads-slowly.md) let a loading follower read two bytes ahead of the budget for each that was committed.
With the log and its fill, that is nearly all of a node's 22.2 MB/s, and the clients' backlog came on top. Without that head start the followers had not loaded after 150 s, since they chased a log that grew.

## The least that a return needs

For one node at the reference load, which adds 4.4 MB/s to the log.

| | Before | Now | The least |
|---|---|---|---|
| The checkpoint, and the log from there to the outage | 43 to 293 MB | The same | The same. An index, or a peer's state, would need less |
| Reading back what arrives meanwhile | 4.4 MB/s, and the backlog | Nothing, for the first 96 MiB | Nothing |
| The clients' backlog, from 5.7 s without writes | 25 MB | The same | The same |
| The fill under that backlog | 25 MB, at once | Made beforehand, and made up for afterwards | Nothing |
| Background work during that backlog | A quarter of the budget, and twice the backlog | Nothing | Nothing |

**The backlog sets the floor.** 25 MB through the 17.8 MB/s that new writes leave take 1.4 s. With a first write after 0.35 s that is 1.6 s in all, and the drill then wants a clean half second. So 2 s is about the
limit of this disk when the power is off for 5 s, and 1 s is beyond it.

Loading has about 11 MB/s, since the fill or the reading of recycled files goes on. That is 4 s early between two checkpoints, and 27 s just before one. The drill's logs have about 150 MB to load.

## Options

One cluster with logs of 2 GB, seed 1, in which two nodes return. These are single runs, on a machine with a load of 40 to 110 on 32 cores. Each change is on top of the last.

| | Full rate, s | Loaded, s |
|---|---|---|
| 778d5a8a | 47.6 | Not measured |
| No head start, and new entries wait in memory | 7.0 | 16 |
| Clients may have the whole budget for a burst | 6.0 | 17 |
| Two segments in stock | 3.0 | Not measured. With seed 2 it was 12 |

The first write took 0.7 to 0.9 s in each.

- **New entries wait in memory** until they are applied, up to 96 MiB. That is 23 s of the load. A loading node's memory peaked at 224 MB. A job applies them, since the node's thread would be held up for a quarter of a second.
- **What does not fit** is read back as the clients' work, byte for byte and as it is dropped. Without that, [H71](bugs/h71-a-replay-never-caught-up.md) would return for a larger state or a smaller budget.
- **A burst.** Clients used to be counted for three quarters of the budget at most. Now they may have all of it for about four seconds, as far as no repair waits.
- **A stock.** Every byte of the backlog needed a byte of fill, just when the disk was short. A busy log now keeps room for eight seconds of its writes, up to two more segments, and prepares those with what the budget has to
  spare. A start looks at only 64 KiB of each of them, where it would have read a MiB. It costs 32 MiB of disk, and none is kept on a disk with under 256 MiB free.
- **A budget that is far less than the disk can do,** as in H100's case. A read that takes under an eighth of its time at the budget's rate shows that. It then gets back what the clients took, so
  the loading has the whole budget. A disk that is really full gives no such read.

Not built:

- **Fetching the state from a survivor's memory.** That is 43 MB over the link, and nothing from this disk, so it would take 2 s. It needs a new transfer in the protocol, and a snapshot on a node that is busy with the backlog.
- **Writing a large batch without the fill under it.** A tear in it would look like corruption, and so cost refusals.

## What failed

- **We expected [recycling without reading](recycling-segments.md#without-reading) to free a fifth of the disk for the return.** It frees nothing. What it knows is in memory, and the segments that are trimmed in the seven
  minutes after a start were all written before it.
- **We took the loading for the whole problem.** With that fixed, 6 s were left, and all of it was the clients' own backlog and its fill.
- **We first knew a budget for too small by the clients' moving more than all of it.** That served H100's program, but the audit's `storm-laggards` failed again. A loading gets
  only 8% beside clients who take three quarters, a checkpoint and the scrubber.
- **A refund only as a read joined the queue** left H100's program stalled for seconds at a time, and it took 16 s in place of 12. A waiting read now gets it too. By then a start read less, so we have no figure to compare.
- **A stock in every script** changed what eight of them staged. It is now a setting of the node, which scripts ask for and seeds draw.

## Decision

All five changes are kept. A follower's loading is a fixed amount of work, and waits for the budget like any other.

With all of them, everything was verified after 278 s, which left no margin. A fill that is prepared ahead is paid for in full, where one that came in a burst was partly forgiven.
So the scrubber now takes two thirds of what is left of the budget, where it took half.

One run of `--clusters 4` at 42020737, on a quiet machine, had its first write after 0.90 s and its full rate after 2.51 s. The rate never fell again, watches were served after 14 s, and all was verified after 254 s.
So the backlog took 1.6 s with the drill's half second, and **the 2 s depend on the first write.** The p99 of the next 30 s was 23 ms. That run's usual p99 had a stall in it, and is no fair measure.

## Finer points at release 0.2

These complete [the rule for a member that is far behind](../docs/internals/protocol-history.md#a-member-that-is-far-behind).

- After a jump or a target, the holes beyond all that the disk can have held are *skipped*. For an unproven node that is beyond its
  `acked_at_most`. One that is open-ended, has lost its metadata or runs on a copy skips nothing, unless it is a new directory. Nor is a gap of up to 8 I/O units skipped by itself.
- The metadata records the skipped places. A place leaves that record for good, by a save that comes *before* the write that fills it. So a
  boot believes the record only if it can read the copy that takes those saves, and the files are no copies.
- A skipped hole is no damage if it lies before a whole checkpoint of the node's own. So the node serves once it has a checkpoint and the
  log after it, and fetches the rest meanwhile. It takes on a peer's checkpoint for this, if that is less to fetch than the log it stands for.
- While such a node has no leader, it tells its peers once in each election timeout how much skipped log it must fetch, if that is over 8 I/O units. A serving peer
  with no leader then writes a checkpoint at its commit, if that spares the node more than twice the state's size. The node changes to a newer checkpoint
  even if it has not finished the last, and until that is whole it fetches nothing that it skipped before it. This decides only how soon it serves.
- After 5 s with no leader, a node whose repair is getting on serves even without a checkpoint, if it is *only behind*: each hole is skipped and known to be committed,
  and each unfinished checkpoint is beyond any that its disk has had. It fetches its other holes first. That lasts until it is whole, finds damage, or nobody can supply what it lacks and nothing has arrived for 5 s.
  If a proven node's repair then gets on again, it serves again without waiting for its survey's verdict, unless it reports a loss.
- A proven node begins no survey because a skipped entry is slow to come. But if every peer in reach says that it lacks one, and they
  and the node are a majority, that entry is damage from then on. The node stops serving, and surveys.
- A leader that has yet to fetch what it skipped hands over to a follower that has it all, and does not switch to new voters.

**Why no write is at risk.**

- *A jump makes no commit.* It goes only as far as the leader's commit. Every entry above that is sent, and synced, before it is
  acknowledged. So each commit is still on as many disks as R3 and R13 demand, when it is made.
- *Elections and row 2 need a node's chain, and not its bytes.* They compare where logs end. So does a floor (R3): it shows that any two
  witnesses *name* all that a trio committed. The trio's own copies stay where they are.
- *A skipped entry is never denied.* A node's `acked_at_most` is the end of its chain, and a boot takes no hole below a commit for a dropped write (row 2).
- *A skipped entry never passes for a copy.* Answers to surveys, `caulk recover` and fetches go by the holdings. A trim goes by real checkpoints.
- *A leader can rebuild the state,* from its checkpoint and the log after it. This is Raft's follower that has installed a snapshot.
  One that is only behind cannot, and takes no writes. It passes on the end of its log, and hands over.
- *A loss is still reported.* To the others, a serving node with a skipped entry is like one with damage that it has not read yet, which they must
  already allow for. It finds out sooner, since it is asking for that entry. A majority held each commit, so any majority that
  lacks one has met real damage. The node then stops being a witness, and surveys get as far as row 4.
- *Promise 4 holds.* An entry that the node is known to have held is damage if it is lost, before a checkpoint too. Only a disk that has
  silently dropped writes can show no sign of having held one. The checkpoint stands for that as well.
