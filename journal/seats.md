# Seats: how a member moved to a new machine

*This is the design at 0785927, when a cluster kept its members for life. [Changes of members that are recorded in the
log](members-in-the-log.md) replaced it. The last commit with seats is 2d153ef.*

## Problem

A member's machine dies, and a blank one at another address is to take its place. If the old machine is only cut off,
the two must never both be counted. Otherwise one member has two votes, and two quorums can form that share no machine.
Disks that forget their last writes make this harder than in Raft: a node can forget that the move happened.

## How we knew

The first design failed on paper. The second failed in the simulator, at seed 5039288, after some forty million crashes:
both machines were counted, and history was rewritten.

## Options

| | |
|---|---|
| The move counts once it is committed, and the others refuse the old address from then on | Unsafe. A, B, C and the laggard D commit the move, but D never hears of the commit and A forgets it. Then A, D and the old machine form one trio, while B, C and the new machine form another |
| Put the addresses in the log, to take effect when written | It mends that, but a node must read its log to know who may speak. Not built then |
| **Make each member's address, its *seat*, a promise like a term** | A seat only rises, peers save it before they act, and recovery adopts the highest. It opens to the new machine after one commit, which proves that a quorum has saved it |

## What failed

- **Seats travelled only on appends.** In seed 5039288 a member was cut off during the move. It caught up by fetching
  from a peer, and so had the entries without the seats. It then won an election with the old machine and a voter that
  knew better. "Every quorum has a member that refuses the old machine" was true and useless, because it is the
  *candidate* who counts the votes. Adding the seats to those fetches would have closed only that one way.
- **A replaced machine took its seat back.** On hearing of its own replacement it lost its claim, asked for a seat like
  any newcomer, and got it when its successor fell silent. The successor was then refused for ever. History was never at
  risk. The old machine was made to ignore that news.
- **The first simulation of moves tested little.** The two machines took turns in one member's place, but messages went
  only to the address that the sender had dialled, which by itself keeps them apart. So in half the runs messages were
  made to reach either. With the refusal of the old machine taken out, 46 of 3,000 seeds then rewrote history.

## Decision

Seats, carried on every message. That cost one byte until a member had moved.
