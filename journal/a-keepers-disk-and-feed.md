# A keeper's disk, and how a leader feeds it

## Problem

A keeper must sync every write while voters are missing, as quickly as a voter does. For the rest of its life, which is nearly all of it, it should cost nothing:
at most 3% of its cluster's CPU for both, and 20 MB each. [The model](../crates/model/RULES.md#keepers) says what it must remember, and nothing of files, timers or messages' sizes.

## Options

Only the timers were measured both ways. The rest was chosen by argument.

| Where a keeper is listed | |
|---|---|
| Among the members, with a role | Some 200 uses of the list of members would each have to leave it out, and any that was missed would teach it as a learner |
| **In a list of its own** | Only admission, secrets and `finalize` ask for both. Without keepers the bytes are version 1's |

| Its entries | |
|---|---|
| A voter's log with a high trim point | It needs segments in stock, four copies of the metadata, repair and cuts. A keeper's entries have gaps as a rule |
| One place for each index, as in the model | A leader's backlog takes many messages. Either a prefix overwrites what an earlier leader committed, or all of it waits in memory |
| **Records that are only appended** | Branches lie side by side, and a survey picks the highest. So a prefix may be stored at once. It raises the end only when it reaches the sender's own term |

Files are filled again once released, so after the first few seconds a sync changes no length. A record takes whole blocks, so a tear harms no other.
A failed write or a damaged record begins a new run, which is all the repair there is.

| When entries are sent | |
|---|---|
| Always | Two more syncs of every batch, on top of five |
| When a commit is 10 ms late | On a slow disk that is always, and keepers cannot help before a majority has the entry |
| For as long as commits use keepers | Keepers that beat the fourth voter would be fed for ever |
| **10 ms after a majority has what the voters alone cannot commit at once, and until they could** | While voters are missing that never ends, so nothing waits. It stops by itself when they return |

## What failed

The protocol was quiet from the start: a message each half second under load, and one in 10 s without. But two idle keepers still took 8.4% of an idle cluster's CPU,
all of it in timers that every `caulk` process has. These are one keeper's wakings and CPU, on a busy machine:

| Timer | A second | µs a second | Now |
|---|---|---|---|
| Each link looks whether its peer's name has moved | 5 | about 350 | Not for an IP address. Voters gain that too |
| Has the data directory been replaced? | 4 | 180 | Each 5 s on a keeper |
| Is the node's thread stuck? | 2 | 85 | Each 3 s on an idle keeper |
| Has the memo been deleted? | 1 | 30 | A keeper has none |

Together the two keepers went from 1.60 to 0.47 ms a second. Where peers have host names, the first row remains.

## Decision

The bold rows. [The results](findings/results-of-0-1-failover.md) have the figures.

## Finer points at release 0.2

These complete [R16](../docs/internals/protocol-keepers.md#r16-keepers).

A keeper's *end* is the highest entry that a leader of that entry's own term has sent it, or called committed. It saves news of commits within 2 s, takes no entries with less than 16 MiB free, and removes its shelves after a minute with none.

Safety does not depend on which keepers a leader asks for.

- A leader names a keeper's run as soon as it hears it, and asks for no trio while keepers help. They have stopped helping once one is silent, or a commit is overdue, for an election timeout.
- It strikes off a keeper that has been silent for a little longer than that, if the voters go on without it. If commits are waiting for one, and the other answers and is enough,
  it does so after 150 ms. That one is named again once it has been prompt for ten timeouts, or is needed, or enough voters are back. An idle leader asks a keeper only every ten timeouts.
- It changes nothing while it may be cut off with its rack, since that would raise the floors just before the rack's outage. A rack's trio that hears a keeper need not wait 10 s (R13).

A blackout could take a commit without keepers too, so after one a loss on keepers is reported only on evidence. A leader tells its followers that they are *on keepers* once so many voters have stalled that writes would have to
age, which takes 150 ms. They save that in every copy of the metadata. It is cleared when enough voters are back. The rule lists the other signs. A majority that is merely the last to recover
is still in the blackout, for as long as another voter's term has leapt past the best chain. So the first commit after a leap never rests on keepers.

A leader with too few voters also says that they are on keepers as soon as it asks for new runs, so that this has aged when those count. And a majority that reports such a loss saves the same,
so that no later outage turns it into a blackout.

If no voter is a witness, or the verdict is a loss, a silent keeper gets a learner's 10 s, unless another answers in a named run. Otherwise it gets three heartbeats.
With `--strict-recovery` no records stand in for a disk, so row 3 waits for every keeper.

`caulk recover` (R10) hears from the voters what the keepers have told them in the last three election timeouts, and keeps those entries too. A keeper follows the voters into the new era, and
forgets an end that was given up.
