# Settling elections that need every vote

## Problem

caulk [elects a leader with four votes of five](four-node-quorums-and-permits.md). With one node down, an election needs
all four that are left, so any two candidates split it. A split was retried after 25 to 125 ms, to keep failover fast.

## How we knew

On an overloaded machine, where messages took 100 to 400 ms, 6 of 197 clusters campaigned against themselves in lockstep
for over a minute. [The rack drill](rack-drill.md) showed it (9a932e9). Messages took longer than the whole spread of
the retry delay, so randomness could not part the candidates.

## Options

| | |
|---|---|
| Raft's random timeouts alone | Failed as above. A stage of the simulator with slow links failed 57 times in 372 |
| **Yield to a better rival, and widen the spread after each split** | That stage never failed in the same seeds |

## What failed

- We guessed that Raft's random timeouts would be enough.
- The simulator could have found this first, but [we had made its links fast](simulator.md#what-failed) in the phase
  that demands service.
- The first version of yielding had two faults of its own, found [under overload](overload.md) and [with 600
  clusters](recovery-short-of-syncs.md).

## Decision

A node that hears a better rival's pre-vote holds back for an election timeout. Better means a higher log, then a loaded
key-value state, then the earlier name. Each split doubles the spread of the retry delay.

## Finer points at release 0.2

These complete [R14](../docs/internals/protocol-members.md#a-leader-that-commits-nothing-is-replaced).

A commit is *overdue* once a node has waited an election timeout for it.

- Appends say how long their leader has waited. After three timeouts and 2 W, its followers ask for pre-votes and grant them, unless their
  own disks are full. They go on following until one carries. So a leader that nobody could replace stays, and still serves reads.
- A node keeps its trio while a commit is overdue, unless it is asked for another.
- If a commit is overdue, beyond any W that it must age, and a majority have done their part, the other followers count as silent for W and 5 s.
- After one vote has failed, the next asks for a trio if just three are willing. After a timeout and W, a voter whose roster
  keeps four from being a quorum does not count as willing.
- A node that starts after a campaign or a leadership of its own that committed nothing does not campaign for two timeouts.
