# Eras: putting two forced recoveries in order

## Problem

[`caulk recover`](forced-recovery.md) begins a new history, an *era*, whose terms lie far above the old ones. A member
that has missed it sets its own entries aside when it hears of a higher era. But `recover` can be interrupted and run
again, and it needs only a majority. So members can meet that have been through different recoveries, and all must
agree which one prevails.

## How we knew

Both faults below were found by reading. In the second, n1 and n2 of three members take a forced recovery. n1 goes off,
n2 is wiped, and n2 takes another with n3. Nobody who was at the second knows of the first. Then n1 comes back, and
everything written since the second was set aside, unreported.

## Options

None was measured.

| | |
|---|---|
| Take the era's first term from the clock | One wrong clock uses up the terms, and two recoveries in one night still tie |
| Order eras by time | An entry's era is told by its term, everywhere in the code |
| **Halt** | A node that has entries of its era does not submit to an earlier recovery, and the next `recover` keeps the later history. It trusts clocks to order the two |
| Incarnations, which need no order | One member fetches what is kept, draws a random id, and becomes the only voter. The others set their directories aside, and rejoin as learners. Any two incarnations that are not parent and child refuse each other. Designed later, and not built |

## What failed

- In the first design, a recovery that reached one member, which then vanished, could tie with the next and outrank it
  on its return. So the era was chosen first, and halting the members raised their terms, as in the first phase of
  Paxos.
- We thought that of two recoveries that knew nothing of each other the later would prevail, by its nonce. But the term
  came first, and n3's may be lower.
- Forwarded requests carried no era, so a commit index of the new history could have vouched for a read of the old.

## Decision

Eras are ordered by term, and a node halts where that order contradicts the clock. If the later era does outrank the
earlier, and their terms are close, the returning member's commits pass for the new era's. That too ends in a halt, for
two histories.

We meant to replace eras by incarnations once [the members were in the log](members-in-the-log.md), and kept them, for
three reasons.

- Incarnations are not checked in the model.
- They would serve clients only after a majority had rejoined as learners, one change of voters at a time. They were not
  built, so that time was not measured.
- Eras needed only one addition: a forced recovery now carries the new configuration, which
  `crates/consensus/src/forced/roll_call.rs` works out.

## Finer points at release 0.2

These complete [R10](../docs/internals/protocol-history.md#r10-forced-recovery).

Nodes of different eras tell each other of their forced recoveries, and nothing else. One that hears of a newer era sets
aside every entry that the era did not keep, and recovers by R5. But a majority may have gone on with the old history since,
by way of machines that should have stayed off, and nobody has accepted the loss of those commits. So a node saves the time at which it last
voted, wrote an entry or saw the commit advance. If that is after the era was made, or if it has a leader, it keeps such entries and halts, as in R7.
A power loss or damage can take that time. So each entry has its leader's time too, and that of the highest entry which a start finds counts likewise.
Old messages must not pass for such work. So a node that has heard from nobody for ten election timeouts, as when it was frozen, forgets its leader and
changes its nonce (R4). News of a commit has no nonce, and is dated only by a node that has a leader. If an absent member could be frozen, the command makes its plan
only once the others have been without a leader for that long.

A node that was not fenced for the era also halts, whatever the clocks say, if the era has missed a committed change of voters: it has never heard of one, or counts one
that was removed. If the node does enter, it reports every entry that it gives up, since the plan may not have shown them.
