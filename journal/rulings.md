# The way out of a refusal

**Problem.** `caulk recover` rewrites history on purpose. It must keep all that it can, say truthfully what it gives up,
survive being interrupted, and never let a client see the revision fall.

**How far the revision jumps.** The first plan was the kept revision plus 1,000,000,000. That falls in two cases. If every
checkpoint is gone, the kept revision is 1, and at 8,000 writes a second the old one passes a billion in 35 hours. And a
second ruling can discard the first one's jump. Adding up earlier jumps cures the second, but doubles with each ruling. So a
ruling carries an absolute *ceiling*: the last one, plus the highest index that anyone names, plus a billion. It rests on each
revision taking an entry, which is why a restored cluster's log begins at the index of its revision.

**Found by reading the first design, before it had run.**

- A ruling that reached one member, who then vanished, could tie with the next and outrank it on its return. The era is now
  chosen first, and fencing raises the terms, as in Paxos's first phase.
- Where the history broke off, a deposed leader's entries could lead on and be kept, though their clients had been told that
  they failed. Members now also testify to the chain that they can name. Without that, 1 of 3,000 seeds fails.
- Forwarded requests carried no era, so a commit index of the new history could have vouched for a read of the old.

**Found by running it.**

- On real processes, `recover` refused a stuck cluster as "recovering by itself", because a node that has just started takes
  300 ms to name whom it waits for. It now asks again for two seconds; and it acts only if a second look, a second later, agrees.
- In the simulator (1 of 4,000 seeds), ruling followed ruling in vain. The only checkpoint lay above the commit that its holder
  knew of, so it was offered to no one, and no leader could arise to commit it. What a ruling keeps is now committed by it.
- A replaced machine that heard of its own replacement lost its claim, knocked like a newcomer, and took its seat back when
  its successor fell silent. The successor was then refused for ever. History was never at risk, but the design says that the
  old machine is refused. It now ignores that news.

**The simulator's judge.** The usual oracle knows of one history, and teaching it several would have blunted it for every
other seed. It judges the first plan and retires; a second judge then demands one history for each era, a revision that never
falls, and the same state everywhere at the end. Faults during a recover strike no more than a minority at a time.

For moves, the two machines take turns in one member's place. Messages first went only to the address that the sender dialled,
which by itself keeps the machines apart, and so would have tested little. In half the runs they now reach either. With the
refusal of the old machine taken out, 46 of 3,000 seeds rewrite history.

One seed in a run of 10 million crashes never resumed: a member's first fetch reached its source just before the ruling did, and was dropped.
The silence counted as a refusal, so it said `waiting`, and the operator ruled again. It now asks again once it has passed the ruling on.

**What nobody offers is given up.** Seed 3038253 lost a whole state, because a node without a manifest offered none of its chunks.
The first cure had it fetch the manifest on a verdict of loss. That left out a node that is fenced first, and one that waits for
absent members and so has no verdict. Asking what else a node holds and does not offer found five more. Each has a script in
`scripts/rulings` that fails without its cure.

| Held, and not offered | Now |
|---|---|
| Chunks in a file with no manifest, which the metadata no longer lists. It was deleted at boot, and the oracle, looking at the disks afterwards, called the refusal correct | Kept until a peer names it, or the node serves |
| Entries past a long gap, since only a verdict brought on a second look | The fence does too |
| The state in memory of a node that has opened its disk again, and has no target | Written out all the same |
| A damaged checkpoint past a hole, deleted for an older one while no peer was in reach | Kept while the hole lasts |
| The older checkpoint, deleted by a ruling that rested on a newer one with unnoticed damage. The second ruling kept nothing | All are read first |

Fenced nodes could have fetched manifests from each other. But one at a new address is not answered until the ruling seats it, and
`recover` could not have told a slow fetch from a hopeless one. So it carries them itself, and knows when each search is over.
Since a search can also find damage, `recover` now stops if it would keep less than the person accepted.

**A loss that is none.** The README says that `recover` then keeps every acknowledged write, if all members are present. The simulator
had followed only the two common kinds with a `recover`, often with members absent or under new faults. Now each such seed is run a
second time, for an operator who reaches everyone, so that the first run stays as it was. It found nothing: 674 such refusals in 8,000
seeds, and the nine rare ones of the long run at 64ab23f, replayed there. Two of the three rare kinds have scripts.

**A fence that was forgotten.** "They halt, durably" is no more durable than the disk. A reader had two members absent but alive, and cut a third's
power just after the ruling. It forgot its fence, the two vouched for it (R5), and the three took writes that the ruling later set aside. The simulator's
judge allows one history for each era, and so sees nothing wrong in that. The first cure, waiting W after the fence, left the copy of the metadata that rests
through every promise: with the other three damaged, the same happened. So a fence now records all permits. They go to every copy, they bar that row of R5, and
their ageing is the wait, which is needed only when two machines miss the ruling.

**Two rulings that know nothing of each other.** n1 and n2 take one; n1 goes off, n2 is wiped, and takes another with n3. We had thought that the later would prevail,
by its nonce. But the term comes first, and n3's may be lower. So n1 came back, and everything written since the second ruling was set aside, unreported.

| | |
|---|---|
| Take the era's term from the clock | One wrong clock uses up the terms, and two rulings in one night still tie |
| Order eras by time | An entry's era is told by its term, everywhere |
| **Halt** | Chosen. A node that has entries of its era does not submit to an earlier ruling, and the next `recover` keeps the later history. It trusts the operators' clocks to order the two |

If the later does outrank the earlier, and their terms are close, the returning member's commits pass for the new era's. That too ends in a halt, for two histories.

The same reader found that a dead branch which reached *past* the start of the named history was dropped whole, with the commits before its fork. Those are now kept.

**Which branch is alive.** We had kept the highest, as Raft would. But in its figure 8 a later leader commits the *lower*, and if that leader's one entry is lost, rank points the wrong way.
Harsh seeds found this twice and readers twice more, each time with other evidence lying unused. So now, in this order: any commit that a member knows of decides; then the header of a ruined
entry that follows one branch; and with neither, the higher is kept and `recover` says that the other may have been the one. Keeping only what the two share would never keep a dead entry,
but after a loss that is none it would give up acknowledged writes that are intact.

**Given up.** If replaced machines live on, out of reach, and make a majority with the absent members, they can continue the old history. We had written that this takes
a majority of replacements, but one is enough (`an_old_machine_and_an_absent_member_go_on`). No protocol can tell them from machines that are gone, and the runbook says so. A loss takes all that follows it, unless a running node still has the state:
later entries hold the effects of transactions whose guards read what was lost.

**Restore.** The cluster's id is a hash of the backup's digest, the members, the token and the bump, so members restored apart
agree without talking, and ones restored differently refuse each other. They start unproven, and need no `init`. `import` writes a
backup, so that there is one way into a new cluster.
