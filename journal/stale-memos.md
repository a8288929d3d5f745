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

**Chosen: the memo is doubted unless peers confirm it** ([the rule](../docs/protocol.md#r6-the-memo), `stays.rs`). What they know is only in memory, so there is no disk
to forget it or bring an old version back, and losing it can only cause a refusal. That also took away the terms, the machine ids, a field of the metadata,
and a wait of W for every blank node. The argument fits in four lines, which the sightings' never did.

**What it costs.** Where memories differ, for instance because two peers were down while the member last recovered, three wiped disks now refuse until `caulk recover`.
So do those of a cluster with `--fsync-window 0`. That was 5 of the first 4,000 seeds. The oracle counts them apart, and still demands recovery if every member remembers the founding;
scripts demand it after a rack outage, after a move, and with one peer's memory gone.

**Why the simulator had missed it.** It moved disks and wiped them, but hardly ever a whole quorum's, after a move, back at the old memo. One seed in sixteen now does just that (`wandering.rs`),
and three planted bugs show that it finds such faults.

**Left.** If a ruling is made without two members, and the three who heard it are all wiped back to memos from before it, nothing is left of that ruling.
That is the same as putting back older images of the three.
