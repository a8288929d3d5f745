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
| Use the evidence first, and the order last | No choice is always right: [the disks can look the same](excuses.md) either way |
| **Let only a known commit decide, and otherwise ask** | A person can find out what clients were told, and the disks cannot |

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

- With the order as a last resort, and a warning, it still kept the wrong branch: [on honest disks and with no
  warning](bugs/l03-recover-guessed-the-branch.md), and after all five had dropped a new term's entries (usual seed 117326117188999
  at 7b5ece0). We did not find a rule that is safe, because there is none.

## Decision

A branch is dead if a member knows that another entry was committed in its place, and of no commit of its own beyond the fork. Every
other branch that anybody holds or can name may be the true one. If they differ in what could be kept, `recover` prints them, in Raft's
order, and refuses until `--keep` names one. A branch whose entries are lost is offered too, as far as it can be rebuilt.
