# `caulk recover`: the way out of a refusal

## Problem

When an acknowledged write may be gone, caulk stops and reports `lost`. An operator then needs a way to go on with what
is left. Such a *forced recovery* rewrites history on purpose. It must keep all that it can, say truthfully what it
gives up, survive being interrupted, and never let a client see the revision fall.

This entry is about keeping the most, and stopping the old history. It describes the design at 0785927.
Four other decisions have their own: [the new revision](revision-after-recovery.md), [which branch to
keep](which-branch-to-keep.md), [the order of two recoveries](eras.md) and [keeping what is given up](given-up-writes.md).

## How we knew

The simulator follows each rightful refusal with a `recover`, with interruptions and absent members. Its usual checker
knows of one history, and teaching it several would have blunted it for every other seed. So that checker judges the
first plan and retires. A second one then demands one history between any two forced recoveries, a revision that never
falls, and the same state everywhere at the end. Faults during a `recover` strike no more than a minority at a time.

A reported loss may be none, and caulk promises that `recover` then keeps every acknowledged write if all members are
present. At first the simulator checked only the two common kinds of false report, often with members absent or under
new faults. Now each such seed is run a second time, for an operator who reaches everyone, so that the first run stays
as it was. That found nothing: 674 such refusals in 8,000 seeds, and the nine rare ones of the long run at 64ab23f,
replayed there. Two of the three rare kinds have scripts.

## Options

**Who brings a damaged checkpoint together.** A checkpoint is a manifest and the chunks that it lists. A node that has
lost the manifest cannot tell which chunks it has.

| | |
|---|---|
| A node fetches the manifest when it finds a loss | Built first. It left out a node that `recover` halts before that, and one that waits for absent members and so has no verdict |
| Halted nodes fetch manifests from each other | A node at a new address is not answered until the recovery admits it, and `recover` could not tell a slow fetch from a hopeless one |
| **`recover` carries the manifests itself** | It knows when each search is over |

**How to make the halt last.** `recover` first *fences* the members: they halt, and record that on disk. But a disk can
forget its last W (2 s by default).

| | |
|---|---|
| Sync the fence | Failed: see below |
| Wait W after the fence | Failed too. [One copy of the metadata rests](metadata-copies.md) through every such write. With the other three damaged, the fence was forgotten all the same |
| **A fence records every [permit](four-node-quorums-and-permits.md)** | New permits go to every copy, and their holder cannot be vouched for by two peers. Their ageing is the wait, which was needed only when two machines missed the recovery. It is now made if any does |

None of these was measured for speed.

## What failed

- **What nobody offers is given up.** Seed 3038253 lost a whole state, because a node without a manifest offered none of
  its chunks. Asking what else a node holds and does not offer found [five more
  cases](findings/forced-recovery-bugs.md), which are listed there with the smaller bugs.
- **"They halt, durably" is no more durable than the disk.** A reader had two members absent but alive, and cut a
  third's power just after the recovery. It forgot its fence, the two vouched for it, and the three took writes that
  were later set aside. The simulator's checker allows the old history to go on beside the new, and so saw nothing
  wrong.
- **We wrote that only a majority of replaced machines could continue the old history.** One is enough, if it lives on
  out of reach and makes a majority with the absent members (the script `an_old_directory_and_an_absent_member_go_on`). No
  protocol can tell such machines from ones that are gone. It is a limit, and the runbook says so.

## Decision

`recover` prints what it would give up, and acts only with `--accept-loss`. It fences a majority, has each member search
its disk again, and then tells them which history to keep. A search can also find damage, so it stops if it would keep
less than the person accepted.

A lost entry takes all that follows it, unless a running node still has the state in memory. Later entries hold the
effects of transactions whose guards read what was lost.

## Finer points at release 0.2

These complete [R10](../docs/internals/protocol-history.md#r10-forced-recovery).

**Who must answer.** If the voters' own disks are too few to meet every majority, the command also needs a majority of the voters and learners together, of each `--initial-cluster` that its node has not seen outdated by a removal, of the voters that only a memo names, and of its endpoints.

**The fence.** A fenced node writes out any state that it has in memory, and voids its records. The command stops if that state is not written in time, or if the branches are no longer those that it printed. If the plan's checkpoint takes the place of any member's log, the command carries it to a majority, or one disk would have the only copy of the store. A fence is not passed on to peers, who may rightly go on if the command is interrupted.

**Gaps.** A gap is no hole, and the best chain leads across it. But only a checkpoint from after the last gap can rebuild the state. A member that brings a gap's entries later sets them aside.

**The roll call.** The new voters are the old ones, each taken to be the node that answered under its name, at whatever address and on
whatever directory. So this is also the way back when every address has changed. A learner or a removed machine stands for no
voter, unless it has that voter's directory: the voter may be serving elsewhere. A node that answered and is no voter
becomes a learner, if the history that is kept needs what it holds.
