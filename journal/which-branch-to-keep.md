# Which branch a forced recovery keeps

## Problem

After a loss, the disks may hold two branches of the log, written by different leaders. At most one was committed. The
other's clients may have been told that their writes failed. [`caulk recover`](forced-recovery.md) must choose, and the
entry that would settle it may be the very one that is lost.

## How we knew

Reading the first design showed that where the history broke off, a deposed leader's entries could lead on and be kept.
So members now also report the history that they can *name*, even where they no longer hold it. Without that, 1 of 3,000
simulated seeds fails. Later, the simulator's harsh seeds found a wrong choice twice, and readers twice more.

## Options

| | |
|---|---|
| Keep the higher branch, by term and index, as Raft would | In Figure 8 of the Raft paper a later leader commits the *lower* branch. If that leader's one entry is lost, the order points the wrong way |
| Keep only what the two share | It never keeps a dead entry. But after a reported loss that is none, it would give up acknowledged writes that are intact |
| **Use the evidence first, and the order last** | No choice is always right: [the disks can look the same](excuses.md) either way |

## What failed

- We kept the higher, even if a member knew of a commit on the lower. Each of the four findings had other evidence lying
  unused.
- The higher need not even be the likelier. In harsh seed 42056223 it was one entry on one disk, and two members that
  had reached a later term held the ten entries of the other.
- A dead branch that reached *past* the start of the named history was dropped whole, with the commits before its fork.
  Those are now kept.

- We then let an entry that a majority hold beat a higher branch, for the sake of [old directories](directory-ids.md). But a disk
  that goes back in time can bring a replaced entry back, and so make that majority. `recover` then gave up commits, and called
  them an earlier leader's (usual seed 1001300421 at 596e682).

## Decision

In this order: the highest commit that any member knows of decides. Then the header of a ruined entry that follows one
branch decides. Then a majority of copies does, not counting any whose holder knows that it wrote the higher branch too. With none
of these, the higher branch is kept. In the last two cases `recover` says that the other may have been the one.

## A case that is still wrong

In usual seed 117326117188999 at 7b5ece0, three members hold uncommitted entries from 21 on, of terms 1 and 2. They cut those off,
n5 is elected in term 4, and it commits entries up to 46. Within 0.2 s of the election all five lose power, and drop their last syncs.
The three now hold their old entries again, and know nothing of term 4. n5 still has its own, but no record that they were committed.
The cluster halts, as it should. `recover` then keeps the majority's branch, and warns that entries 21 to 46 may be lost. They are,
although n5's copies are intact, and the oracle calls that a violation.

We did not find a rule that is safe. The same disks could come from the opposite order: term 4 is forgotten while n5's directory is
unmounted, and a leader of term 2 then commits the other branch. That n5's directory is still the one on record does not rule this out,
since a blank node may have answered in its place without being admitted. The next thing to try, in the model first, is to record in
each entry what its leader had committed. Or `recover` could let the operator name the branch. Until then the limits state the case.
