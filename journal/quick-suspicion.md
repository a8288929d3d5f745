# Suspecting a silent leader early

## Problem

A machine that loses power closes no connection, so its followers waited a whole election timeout. Simply shortening that
is worse here than in Raft. A node that gives up on two peers asks for a [permit](four-node-quorums-and-permits.md), and a
needless permit can make the next recovery wait for all five nodes.

## How we knew

At 0785927, a killed leader cost 21 ms without writes, and [a silent one](silent-failures.md) 1.1 s.

## Options

Only the last two rows were measured.

| When to give up on a leader | |
|---|---|
| A shorter election timeout | Idle clusters would have to wake more often, and every false alarm could ask for permits |
| **Two times: suspect early, and give up late** | Each append says how long its leader may stay silent: 150 ms if it is busy, and the timeout if it is idle. A suspicion allows pre-votes, but no new permit. A false one doubles the 150 ms |

| How much longer a node that is late itself should wait | |
|---|---|
| 16 times its worst recent delay, [as for giving up](overload.md) | One late wake-up of 60 ms would then allow nearly the whole timeout, and hide the gain |
| 6 times its second-worst, while giving up still goes by the worst | One late wake-up proves little. This was built first (07efc19). A silent leader cost 586, 739 and 436 ms, and later 224, 232 and 159 on the same machine. With a follower silent too, 4.19, 3.96 and 3.09 s |
| **4 times its second-worst** | Giving up takes 16 times that, or 4 times the worst. 161 to 166 ms in six runs, and 3.33, 3.09 and 3.13 s. The two builds were not run in turn, and the virtual machines were noisier during the first runs, so some of the difference may be theirs |

Two smaller changes came with it.

- **A leader that hears no majority resigns after 1.25 timeouts, and not 2.** Its heartbeats keep the followers that still
  hear it from electing another.
- **Repeated stalls count as silence.** Commits wait for four nodes. So two followers that keep stalling, each time for less
  than the timeout, would hold up every commit, and never be given up. After three stalls in 5 s the leader asks the other
  three for permits, and keeps that trio until a fourth node has been steady for 5 s.

## What failed

- **Giving up still went by the worst delay.** A single delay of 130 ms stretched the election timeout to 2 s, so that a
  silent leader and follower cost up to 4.2 s (fixed in cffd7ab).
- **An election waited for the follower that had been latest itself,** because that one still denied pre-votes. But the
  node that asks has missed the leader too. A node's own lateness now delays only its asking, and not its granting. We
  first took these slow elections for split votes. The logs showed none: the four followers had suspected the leader after
  134, 146, 171 and 202 ms.

## Decision

The bold options, which are [R14](../docs/internals/protocol-members.md#r14-suspicion-and-writes-in-flight).
They are not in the model, and safety does not depend on them. `caulk-lab failover` measures the gaps.
