# The members are in the log

## Problem

A cluster kept its members for life. A member could move to another machine, by a mechanism called [seats](seats.md), but
none could be added or removed. To replace etcd, caulk needs `MemberAdd`, `MemberRemove` and learners.

Raft logs the configuration, and changes one voter with one entry. Here a disk can forget that entry, or have it damaged.
A node that lost power must ask the voters what it promised, and its own disk cannot tell it who they are.

## How we knew

Seats had already failed once in the simulator, and they [let a stranger in](moving-a-member.md). [The
model](../crates/model/RULES.md) shows what goes wrong with anything simpler than three entries for a change:

| Variant | First fails at seed |
|---|---|
| No entry that announces the change (`NoAnnounce`) | 259 |
| One that need not age (`UnagedAnnounce`) | 3,217 |
| A recovery that asks only one set of voters (`OneSidedRecovery`) | 56 |
| A node that takes the voters from its own disk (`OwnConfig`) | 134 |
| Learners that get each entry at once (`LearnersKeepUp`) | 534 |

The full rules, which are [R11](../docs/internals/protocol-members.md#r11-membership-and-learners), passed 7,500,000
schedules with 2.9 million changes of voters. But the model has no trimming and no byte formats, so it left the choices
below open.

## Options

None of these was measured. They differ in what can go wrong.

| What names a member | |
|---|---|
| A slot, numbered by the configuration | Small, and sets of members are bit masks. But two branches of the log, or a machine that was removed, could give one slot two meanings, in a permit for example. The model does not cover that |
| **A hash of its peer address** | Every node means the same by it, whichever configuration it has |

| How the configuration outlives trimming | |
|---|---|
| In each checkpoint, as in Raft | The first design. Checkpoints would have to carry what only consensus reads |
| **Stated again in each leader's first entry, and in each trim entry** | The log after the trim point always has one |

| How a member moves | |
|---|---|
| In two entries, as [a directory is replaced](directory-ids.md) | It would keep five voters throughout. But where the address is the identity, it changes the set of voters, and the model does not confirm it. Not built |
| **Add a learner, remove the old member, and promote** | [`caulk replace`](moving-a-member.md) does that |

Two more things follow from a recovering node's having to take the voters from its target.

- The target may be pieced together from several nodes' entries, which the asker does not yet hold. So each node keeps a
  list of the configurations in its entries, and sends it with its answer to a survey.
- A node that has been away may know none of the present voters but one. So it also believes what peers say of the
  members. That hearsay only finds it someone to ask, and never counts towards a quorum.

## What failed

- **Our first idea for learners was wrong.** A learner may be given only what has aged. We meant to send it the newest
  aged entry, together with the newest configuration. But it needs the configuration that was in force at that entry, and
  the leader may already have forgotten that one. So the leader queues snapshots of its committed history, each with its
  configuration, and sends one when it has aged. The learner then fetches the entries by ordinary repair.
- **`caulk recover` relied on nodes that it then left out.** It kept entries that only a learner or a removed member held,
  and began the new era with the voters alone. Nobody ever asked those nodes for the entries, so the cluster was lost
  again, and `recover` could be run for ever. The simulator found that at seed 158, and in five more of 2,500 seeds. We
  could have given those entries up. Instead such nodes stay as learners, if the voters alone would keep less (49a4391).
- The same commit fixed two more: a checkpoint that only such a node had, and nodes at new addresses that were taken for
  voters who could still elect a leader.
- **Hearsay was allowed to take members away.** A node that had heard of a removal refused that member, though its own log
  still had it vote. When those who held the removal were wiped, the cluster waited for ever (seed 53002282 of the rack
  climate). Hearsay now only adds (bd9f9b7).
- [Reading the code against the model](findings/reading-the-membership-code.md) found five more faults.

## Decision

The bold options, from e6956b5. Seats are deleted. The last commit that has them is 2d153ef.

## Finer points at release 0.2

These complete [the rule for lone voters](../docs/internals/protocol-members.md#no-change-to-or-from-one-voter).

With `--allow-lone-voter-changes`, three guards limit the harm.

- A lone voter that has lost power waits for every address in its `--initial-cluster`, but for those that it knows to be removed,
  and for learners that have never started. Without the flag it waits for no learner for over 10 s, so keep the flag on.
- A survey of everyone reports a loss if its log ends in an Announce that leaves one voter, unless that voter is serving.
- A lone voter stops once a member that it does not know shows that the cluster has grown.

An image from before the cluster grew, with the flags that it had then, still serves until that call comes. It has the same disk and
flags as a node whose cluster never grew.
