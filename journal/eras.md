# Eras: putting two forced recoveries in order

*This is the design at 0785927. Incarnations, which need no order, were designed to replace it.*

## Problem

[`caulk recover`](forced-recovery.md) began a new history, an *era*, whose terms lay far above the old ones. A member
that had missed it set its own entries aside when it heard of a higher era. But `recover` can be interrupted and run
again, and it needs only a majority. So members could meet that had been through different recoveries, and all had to
agree which one prevailed.

## How we knew

Both faults below were found by reading. In the second, n1 and n2 of three members take a forced recovery. n1 goes off,
n2 is wiped, and n2 takes another with n3. Nobody who was at the second knows of the first. Then n1 comes back, and
everything written since the second was set aside, unreported.

## Options

None was measured.

| | |
|---|---|
| Take the era's first term from the clock | One wrong clock uses up the terms, and two recoveries in one night still tie |
| Order eras by time | An entry's era was told by its term, everywhere in the code |
| **Halt** | A node that had entries of its era did not submit to an earlier recovery, and the next `recover` kept the later history. It trusted the operators' clocks to order the two |

## What failed

- In the first design, a recovery that reached one member, which then vanished, could tie with the next and outrank it
  on its return. So the era was chosen first, and halting the members raised their terms, as in the first phase of
  Paxos.
- We thought that of two recoveries that knew nothing of each other the later would prevail, by its nonce. But the term
  came first, and n3's may be lower.
- Forwarded requests carried no era, so a commit index of the new history could have vouched for a read of the old.

## Decision

Eras were ordered by term, and a node halted where that order contradicted the clock. If the later era did outrank the
earlier, and their terms were close, the returning member's commits passed for the new era's. That too ended in a halt,
for two histories.
