# Commit on four nodes, or on three with a permit

## Problem

A disk can report a successful fsync and still lose the write in a power cut. Suppose that A, B and C share a rack,
commit an entry, lose power together, and all forget it. Their disks look perfect, and they outvote D and E. An
acknowledged write is gone, and nobody knows.

Waiting for four nodes prevents that: any two survivors then hold every commit between them, and can vouch for a node
that returns. But caulk also promises to serve when only three nodes are healthy. The two aims conflict, because a node
that lost power cannot tell whether it had been one of three that went on alone.

## How we knew

[The model of the protocol](../crates/model/RULES.md) has a schedule that breaks each simpler design. The table gives
the first seed that fails.

## Options

| | In the model |
|---|---|
| Plain majorities, and a node that lost power recovers from two peers | Rewrites history (`Majority`, seed 36) |
| Always four | No service with three nodes (`NoTrios`, seed 2) |
| A node that lost power recovers only from three peers | Two survivors and one returning node never resume (`ThreeWitnesses`, seed 7) |
| Three may go on once each has recorded a *permit* for that trio | A node forgets the entry and the permit together (`NoAgeing`, seed 1,136) |
| **The same, once the permit is older than anything that a disk can forget** | Passed 20,000,000 schedules |

"Older than anything that a disk can forget" is an assumption: W, the `--fsync-window`, 2 s by default. A permit of that
age is *aged*.

The fourth acknowledgement is cheap. We built commits on three, which is unsafe (7e4e6cf), and ran [both in
turn](direct-io.md) at 8,000 writes a second. Four cost about 0.1 to 0.2 ms at p50 and 0.3 to 0.5 ms at p99, leaving out
one run on a busy host. They cost no disk bytes, since all five nodes write every entry anyway. The real price lies
elsewhere. One slow follower is free and two are not, and when two nodes are lost, writes wait W for the permits to age.

### When to ask for a permit

A permit is not free. Its holder cannot later recover from the two nodes outside that trio, since they may have missed
commits. So a needless permit just before an outage turns a two-second recovery into a wait for an operator. But any
delay in asking adds to the W that ageing takes. At 0785927:

- A leader asks at once if its connections to two followers have *broken*, and after an election timeout if they are
  merely silent or behind.
- A candidate asks during the pre-vote, one heartbeat after exactly three nodes are willing. So the permits age before
  any term is spent, and the election that follows takes one round trip. If a fourth node denied the pre-vote because
  its own log is better, the candidate waits a whole timeout, since that node should win with four.
- A node that may not vote stays silent. A denial would cause that longer wait.

## What failed

- **Asking after half an election timeout.** On an overloaded machine, 200 clusters asked 6,117 times in two minutes.
  Even a whole timeout was [too little under heavier overload](overload.md).
- **Raft's random timeouts** [did not settle elections that need four votes](split-votes.md).
- **A disk can also forget that a permit was dropped,** which led to [permit serials](permit-serials.md).

## Decision

An election or a commit needs any four nodes, or three that each hold an aged permit for that very trio. None of the
model's rules was weakened.
