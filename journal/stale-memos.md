# A memo can be stale

**The problem.** R6 lets a wiped node give its memo's log end as its head, so that three disks wiped under running machines are no loss.
In seed 6054873 the member had since run on another machine, and came back wiped to the first. Its head was ten terms too low, too few heads pointed
at a write that was gone, and the cluster went on without it. Nothing on that machine can show this.

**First try: sightings** (911b58d to 18d4de5). Peers saved the machine from which they last heard each member, and a head that one of them *belied*
was infinite. Ten million crashes rewrote no history. A reader then broke it six times in half an hour, each time with a short script:

1. The memo's term dated it, and that can be a term which nobody heard.
2. A first sighting was not saved.
3. A peer's disk forgot a sighting of a blank node,
4. and of a moved one that was first heard late.
5. A late message replaced a sighting.
6. A node with a lent head named no machine, so that it could go back and forth unseen. The fix for the fifth opened this one.

Our wrong guess was that these were five slips, to be patched in turn. They were one mistake: the memo was believed *unless* there was evidence
against it, and evidence on these disks can always be lost.

**The options, thought through again.**

| | Why not |
|---|---|
| Never lend a head | Exact, and no code. But three wiped disks under running machines refuse, with two whole survivors beside them |
| Let a memo expire, and have a member on a new machine wait that long | A node that has lost its metadata cannot tell a new machine from a power loss. So a time that is long enough to change three disks would delay every such recovery past promise 5 |
| Make the machine part of the seat (R7) | A move must be committed, so three disks that are moved after a rack outage would never get a quorum |
| Let only nodes with whole disks confirm | Two of them are too few: a moved disk may recover by the word of the *other* two |

**Chosen: the memo is doubted unless peers confirm it** ([the rule](../docs/internals/protocol.md#r6-the-memo), `stays.rs`). What they know is only in memory, so there is no disk
to forget it or bring an old version back, and losing it can only cause a refusal. That also took away the terms, the machine ids, a field of the metadata,
and a wait of W for every blank node. The argument fits in four lines, which the sightings' never did.

**What a second reader found.** The argument held, but the things around it did not:
- Followers never talk, and a survey ends early, so after one reboot too few peers could confirm anything, and three wiped disks refused. Our guess was that
  surveys and elections would spread the stays well enough; the oracle's first excuse hid that they do not. Now a proven node greets every peer.
- A moved disk whose metadata could not be read did not know that it had moved, promised at once, forgot that, and was *proven* by its old memo.
- The member could be run on a second directory of the same machine and then on the first again, each with a memo that agreed with its disk. A read then missed a write.
- An older copy that was put back twice lost the memo's evidence.

Two of those fixes were wrong at first. Keeping the other disk's head left three nodes `lost` for good once they had started with their mounts missing. And finding the
last memo by address mixed up clusters that have the same addresses in different namespaces.

**What it costs.** Three wiped disks refuse, until `caulk recover`, if the members have not all had a moment to talk since one of them lost power or moved,
or with `--fsync-window 0`. The oracle counts those apart. One seed in sixteen ends by wiping a majority in place, and otherwise demands that it recovers.

**Why the simulator had missed it.** It moved disks and wiped them, but hardly ever a whole quorum's, after a move, back at the old memo. One seed in sixteen now does just that (`wandering.rs`),
and three planted bugs show that it finds such faults.

**Left.** Two machines that take turns at one address, each with its own disk and memory, cannot be told apart: R7 knows a member by its address. Peers could refuse a stay
that they know to have ended, but only those who heard its successor could, and a quorum's *other* members would still count it. A disk that is moved, wiped, and then forgets
the wipe itself in a power loss before it is moved back, comes to the same (reasoned, not seen).

## A ruling that vanished

A third reader broke the argument's first step. A member need not recover to be proven: a ruling proves it, unheard by whoever is absent. So n1 moved, n1 and n2 took a ruling and writes,
both were wiped, n2 lost power too, and n1 went back to its old machine. The absent n3 confirmed the old memo in good faith, n2 was the one doubter that the rule allows, and all three served the old history.

| | |
|---|---|
| Every peer must confirm | Simplest. But three wiped disks then refuse whenever a survivor has just rebooted, though its disk is whole and would show any ruling |
| Let memos expire, and have such a ruling wait that long | Only a person would wait, but for as long as changing three disks may take, with the cluster down |
| **The doubter must have no head above the best chain** | Chosen. Whoever acknowledged a write under the ruling, and is not back at an older memo, doubts and has such a head. It costs one case: three wiped, of which one also lost power, now refuse |

On empty disks, what remains needs *every* member of a quorum back on a machine from before the ruling. To the absent members that is, message for message, a majority that was wiped in place, which must recover.
We had called it a bug that only never lending could close. But never lending would not close it either: the same old machines, with their disks *not* wiped, are the old majority, which no
forced reconfiguration can stop ([rulings.md](rulings.md)). So it is that limit, and `caulk recover` now prints it.
