# Permits and away records, on metadata that has four copies

## Problem

A node's *records* are its [permits](four-node-quorums-and-permits.md), and a note that some member is away. A recovery
trusts them to say which quorums the node cannot have been in. [The model](../crates/model/RULES.md) checks the rules for
them with one record on each disk.

The real disk has [four copies of the metadata](metadata-copies.md). One always rests, so that a power cut cannot tear them
all, and after a power cut one of the others is often torn. Any copy may be the one that survives. So each must be safe to
believe alone, though it may be older than the rest. Two new rules made that hard:

- A [standing permit](racks.md) must be usable at once after a boot. But a permit that is found at boot may be only in the
  disk's cache.
- An away record comes and goes. An old copy that still says "E is away" would rule out a quorum that has since formed.

## How we knew

By reading the model's rules against the format. The model shows both dangers for one record: `AgedAtBoot` fails at seed
946, and `UnagedReturn` at 688.

## Options

None was measured.

| A permit is usable at boot if | |
|---|---|
| It is there | Unsafe: the node uses it, loses power again, and has never had it |
| Every copy says that it had aged | Safe, and the rule as it was first designed. But a torn copy says nothing, so most outages would cost the W that standing permits are there to save |
| **Any copy says so, and saying so takes two phases** | A permit joins the `aged` list only after it has aged in every copy. It is dropped only W after it has left that list again. So one copy that lists it proves that no copy lacks it |

| An away record | |
|---|---|
| Is made in one write, as in the model | The resting copy would say that nobody is away, and the others that E is. A disk could show each by turns |
| **Passes through `Unsettled`, on the way in and on the way out** | In that state the node already refuses to count with E, but its record rules nothing out. It moves on only once the state has aged. So copies are never more than one step apart |

## What failed

The rule that every copy must agree, as above. It was dropped on paper, and never built.

## Decision

The two-phase list and the `Unsettled` state, both in `crates/consensus/src/records.rs`. Storage lets a copy rest only if
`may_stand_for` says that it would mislead nobody. The extra state costs W, so a leader calls a member away after 3 s, and
the record rules something out after 3 s + W.

**None of this is in the model.** It is checked by the simulator, whose disks do have four copies, and by unit tests.
