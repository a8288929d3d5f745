# Loans: trusting a wiped node's memory of its log

*Loans, stays and greetings have since been [deleted](deleting-loans-and-serials.md). Commit 4ff403e has them. This is why
they were added, and how they broke.*

## Problem

If three disks of five are wiped, the two survivors cannot rule out that those three had committed something alone. So
caulk reports a possible loss, and waits for an operator.

But if the three machines kept running, more is known. Each node keeps a *memo* in its machine's memory, which says
where its log ends. A wiped node could offer that as a bound on what it had acknowledged (`acked_at_most`). We called
such a bound a *loan*. If the survivors' logs reach all three bounds, nothing was lost, and the cluster can recover by
itself.

The danger is a stale memo. The member may have run on another machine since, and nothing on the first machine can show
that.

## How we knew

In simulator seed 6054873 a member ran on another machine, and came back wiped to the first. Its bound was ten terms too
low. Too few bounds pointed at a write that was gone, and the cluster went on without it.

The simulator had long missed this. It moved disks and wiped them, but hardly ever a whole quorum's, after a move, back
at the old memo. One seed in sixteen was then made to do just that, and three planted bugs showed that it found such
faults.

## Options

| | |
|---|---|
| Believe the memo unless a peer has a *sighting* of the member elsewhere | Built first (911b58d to 18d4de5), and broken: see below |
| Never use the memo's bound | Exact, and no code. But three wiped disks under running machines refuse, with two whole survivors beside them |
| Let a memo expire, and have a member on a new machine wait that long | A node that has lost its metadata cannot tell a new machine from a power loss. A time that is long enough to change three disks would delay every such recovery past the promised 30 s |
| Make the machine part of the member's [seat](seats.md) | A move must be committed, so three disks that are moved after a rack outage would never get a quorum |
| Let only nodes with whole disks confirm a memo | Two of them are too few: a moved disk may recover by the word of the *other* two |
| **Doubt the memo unless peers confirm it** | Chosen |

Under the last, each unbroken stretch of a member's life on one machine had a random name, a *stay*. Every message named
its sender's stay, and peers remembered it, in memory only. A loan counted if all peers but at most one confirmed that
the member's last stay was the memo's. The argument was short: to promise anything elsewhere, a member must have
recovered there, and at least two peers heard that.

## What failed

**Sightings.** Peers saved on disk the machine from which they had last heard each member, and a bound that one of them
contradicted was infinite. Ten million simulated crashes rewrote no history. A reader then broke it six times in half an
hour, each time with a short script:

1. The memo was dated by its term, and that can be a term which nobody heard.
2. A first sighting was not saved.
3. A peer's disk forgot a sighting of a blank node.
4. A peer's disk forgot a sighting of a moved node that was first heard late.
5. A late message replaced a sighting.
6. A node with a loan named no machine, so it could go back and forth unseen. The fix for the fifth opened this one.

We guessed that these were five slips, to be patched in turn. They were one mistake. The memo was believed *unless*
there was evidence against it, and evidence on these disks can always be lost.

**The code around stays.** A second reader found that the argument held, and four things around it did not.

- Followers never talk to each other, and a survey ends as soon as it has enough answers. So after one reboot too few
  peers could confirm anything, and three wiped disks refused. We had guessed that surveys and elections would spread
  the stays well enough, and an excuse in the simulator's checker hid that they did not. So each healthy node was made
  to send every peer a *greeting*.
- A moved disk whose metadata could not be read did not know that it had moved. It promised at once, forgot that, and
  was then trusted because of its old memo.
- A member could be run on a second directory of the same machine and then on the first again, each with a memo that
  agreed with its disk. A read then missed a write.
- An older copy that was put back twice lost the memo's evidence.

Two of those fixes were wrong at first. Keeping the other disk's bound left three nodes `lost` for good, once they had
started with their mounts missing. And finding the last memo by address mixed up clusters that have the same addresses
in different network namespaces.

### A forced recovery that vanished

A third reader broke the argument's first step. A member can become trusted without recovering:
[`caulk recover`](forced-recovery.md) makes it so, unheard by whoever is absent. In a cluster of three, n1 moved. n1 and
n2 took a forced recovery, and then writes. Both were wiped, n2 lost power too, and n1 went back to its old machine. The
absent n3 confirmed the old memo in good faith, n2 was the one doubter that the rule allowed, and all three served the
old history.

| Cure | |
|---|---|
| Every peer must confirm | Simplest. But three wiped disks then refuse whenever a survivor has just rebooted, though its disk is whole and would show any forced recovery |
| Let memos expire, and have such a recovery wait that long | Only a person would wait, but for as long as changing three disks may take, with the cluster down |
| **The doubter's own bound must not be above the best surviving log** | Chosen. Whoever acknowledged a write after the forced recovery, and is not back at an older memo, doubts and has such a bound. It cost one case: three wiped nodes refused if one of them had also lost power |

What remained needed *every* member of a quorum back on a machine from before the forced recovery, with an empty disk.
To the absent members that is, message for message, a majority that was wiped in place. We called it a bug that only
giving up loans could close. That was wrong too. The same old machines with their disks *not* wiped are the old
majority, which no forced reconfiguration can stop. So it is that limit, and `caulk recover` prints it.

## Decision

Loans counted only when peers confirmed them. What the peers knew was only in memory, so no disk could forget it or
bring an old version back, and losing it could only cause a refusal. That also took away the terms, the machine ids, a
field of the metadata, and a wait of the fsync window for every blank node. The argument fitted in four lines, which
that for sightings never did.

Three wiped disks still refused with `--fsync-window 0`, or if the members had not all had a moment to talk since one of
them lost power or moved. The simulator counted those apart. One seed in sixteen ended by wiping a majority in place,
and otherwise demanded that it recover.

One case was left open. Two machines that take turns at one address, each with its own disk and memory, could not be
told apart, since a member was known by its address. Peers could have refused a stay that they knew to have ended, but
only those who had heard its successor, and a quorum's *other* members would still have counted it. A disk that is
moved, wiped, and then forgets the wipe itself in a power loss before it is moved back comes to the same (reasoned, not
seen).
