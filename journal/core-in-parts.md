# The consensus core, in parts that own their state

## Problem

People will trust caulk only if they can check it, and membership, racks and away records were about to add rules. But a
newcomer could not safely review a change to recovery, because any line of the core could change any of its state.

## How we knew

At 756f3d7, `Consensus` was one struct of 31 fields and 207 methods, in 21 files that all called each other. A node's
health was five fields that had to agree. Only a check at run time kept a damaged node from campaigning, which is one of
the five promises.

## Options

The split had to change no behaviour, so that the simulator's old results could check it. No option's speed was measured.

| | |
|---|---|
| One `Health` enum that also owns the recovery under way, inside its unproven and damaged variants | The most is said by the types. Rejected, for the reasons below |
| Parts that call back into the core when they need another part | Rejected. The modules would form cycles, and could still be read only all together |
| **Parts with private fields, which borrow a `Context` and return an outcome** | The core routes each input, and orders the steps that need several parts. No part calls it |

The `Context` has what every part needs: the log, the hard state, the outbox and the clock. A part that needs more says
so in its result. A campaign returns `Elected`, a repair `Stalled`, and a recovery `Take(target)`.

## What failed

- **`Health` could not own the recovery.** A damaged node that begins a survey becomes unproven when it takes a target, so
  the recovery had to be moved between variants. Worse, a node whose holes are filled in mid-survey is for a moment serving
  with that survey still open. A type that forbids this would have changed behaviour. So the recovery is a field beside
  `Health`, and an assertion says that every unproven node has one.
- **We had hoped for one file with the only `impl Consensus`.** It is in the few files of `core/`, one for each source of
  input: peers, the disk, the operator.

## Decision

The last option. `Health` is one type, in which only `Serving` has a Raft role, so a damaged node has no way to campaign.
One writer owns the term, the vote and the permits. A test forbids cycles between modules.

The split is a7c0ad4. The simulator gave identical reports before and after it, down to every tally, on seeds 0 to 599
(33,558 crashes), and on seeds 0 to 299 of the harsh climate (4,313 crashes).
