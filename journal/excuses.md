# Why the oracle excuses what it does

**Problem.** The README's limits say more than DESIGN.md does: a write can vanish though only *some* of its quorum dropped it, and a loss
can be reported that is none. Each such case must be shown to be forced, or be fixed.

A case is forced if two histories leave the same bytes on every disk and in every memory, and in the second the system may not act
otherwise. In each, all five have lost power, so nobody is proven. `e` is the newest entry.

| Excuse | What happened | What looks the same | Where the system must |
|---|---|---|---|
| Its whole quorum dropped it | All four dropped `e` | `e` was never written | go on. DESIGN.md has this one |
| Some dropped it | n1 and n2 dropped `e`, and n3 and n4 were wiped | `e` was never written, and n3 and n4 were wiped | go on: only three wiped disks may stop it |
| The same, past a gap | n1 dropped the entry before `e`, and the header of `e` rotted | An honest power loss tore one batch, whose blocks landed out of order | not count n1's doubt, or three honest tears would be a loss |
| A finished entry is gone | The leader alone wrote and marked `e`, and it rotted | Three more acknowledged `e`, and dropped it | refuse: promise 2, since not all four dropped it |
| A majority lost the ends of their logs | n1, n2 and n3 had written nothing there | They had acknowledged `e` there, and n4 dropped it | refuse: promise 2 |
| The same, with old metadata | What is garbled was of the old term, and was never committed | It was of a later term, which only the lost copies named | refuse: promise 2 |
| The same, with a tear and no metadata | The batch was torn before its end | It was finished and acknowledged, and one block of it dropped | refuse: promise 2 |
| A ruling keeps the wrong branch | `e` committed an earlier leader's entries, and no mark or header of it is left. n3 still has a dead branch of a term in between | `e` committed n3's branch. Those who show the other had cut it, and dropped that | keep n3's: the other's clients may have been told that they failed. It prints the other as "Maybe lost" |

The memos that cannot be confirmed are the fifth row with the machines still running: the three may have taken `e` on other machines, and
whoever heard them there has forgotten.

**Not forced**, and so choices of ours:

- *A disk kept a cut, and forgot that the mark had been lowered.* It looks like the fourth row, but a node could rule it out by waiting W between
  the two. That would keep a follower out of the quorum for 2 s after a change of leader, to prevent a refusal that 4 seeds in 180,000 met.
- *The fourth and the last row with `--fsync-window 0` or one member*, where no write can have been dropped. We refuse all the same: a mark, or an
  entry past a gap, is then the only thing that shows a disk wrongly declared honest.
- *Which branch a ruling keeps.* No choice is always right, but the higher need not be the likelier. In harsh seed 42056223 it was one entry on
  one disk, and two members that had reached a later term held the ten of the other. It used to keep the higher even if a member knew of a commit on
  the lower. Now that commit decides, if it is the highest that anyone knows of.
- *The memos* could be confirmed more often, if nodes kept what they have heard on disk. That was the first design, and a reader kept breaking it.

**Shrunk.** A restart in mid-recovery, or after a failed sync, used to cost a node what it knew of its log's end. It now leaves that in the
machine's memory. The oracle no longer excuses the first, unless the node has lost its metadata too.

In every excused refusal, the simulator also demands that `caulk recover` with all members present keeps every acknowledged write.
