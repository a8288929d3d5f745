# Telling torn from corrupt

**The problem.** A bad last entry is either a write that never finished, which must not count against the cluster, or an
acknowledged one that rotted, which must. etcd takes any zeroed sector for a tear, and so can cut committed data.

**Options for what an unwritten block holds.**

| | For | Against |
|---|---|---|
| Zeros, by `fallocate` | No writes in advance | A zeroed block over the last acknowledged entry looks unwritten: on all five, within the mark's 100 ms, that is a silent loss. Each sync also commits the file system's journal, to convert the extent |
| Old contents of a recycled segment | No writes in advance | A tear inside a sector cannot be recognised, so plain tears could be reported as a loss |
| A fill that depends on cluster and offset | Zeroed, flipped and misplaced blocks are never mistaken for it; a tear shows to within 8 bytes | Every byte of log is written twice |

**Chosen:** the fill, because it is the only one under which "unfinished" is a proof. It is nearly half of all that a node writes;
[disk-bytes.md](disk-bytes.md) has the figures, and a second look at recycling.

**Details that were wrong at first.**
- Padding was going to be left as fill, to save writing it. Then fill after a garbled block could be either padding or the log's
  end. Padding is now zeros, so *any* word of fill means "never finished".
- A flipped bit in a mostly empty 16 MB segment nearly always lands in the fill. If that raised the head, random flips on three
  nodes would be a `lost`. The tail is therefore read from the mark, entry by entry, and stops at the first fill.
- Blocks are 4,096 bytes even where a disk has 512-byte sectors. With smaller ones, a zeroed page over the last entry reaches
  past the log's end, so it could have held further entries, and "one entry damaged on four" would be a refusal.

**The leader syncs before it sends.** Sending first would save one sync of latency. But three followers whose tears leave garbage
and no fill would then have three heads above an entry that nobody finished. With the leader's copy safe, that cannot happen.

**Heads that were too high.** Ten million simulated crashes gave 21 reports of loss that the oracle called needless. Printing each
survey's answers showed three ways in which a node spoiled its own evidence. Each is now a script in `crates/sim/scripts/regressions`.
- A follower that jumps saved its new mark before the segment after that mark existed. A power loss in between left it open-ended
  on a perfect, honest disk (5 seeds). The segment now comes first.
- A node that lost power while refilling read its own gaps as garbled entries, and gave them its current term, which can be above the
  target's (4 seeds). The metadata now names the target. Ignoring the tail altogether once there is a target would be simpler,
  but that record may be a stale copy, and then the tail is the only evidence of what was acknowledged since.
- Opening the disk again in the same process forgot a head that the process knew exactly: one member alone reported a loss after a
  failed sync tore a write (1 seed). The head is now carried over.

Two more seeds were chunks hidden by a bad manifest, which had just been mended. In the other 9 the node still refuses, and the oracle
counts each kind apart:
- Every newer copy of the metadata is gone, and the resting one is from when the node was open-ended, or from a run that its memo does
  not know (5 seeds). That is an older disk, in effect.
- A batch is torn before its end, a later entry of it lands, and then all metadata is lost, with one member (3 seeds). An acknowledged
  write that the disk dropped looks the same, and only the mark told them apart.
- A lying disk keeps a cut and forgets that the mark was lowered first (1 seed). That looks like a finished entry that is gone. Waiting
  W between the two would close it, and would add W to each recovery that cuts below its mark.

**What a second ten million crashes found**, one seed each.
- A disk forgot that the mend journal had been emptied, but kept a later repair of the same block. The replay then destroyed the last
  copy of a committed entry. A replay now goes around whatever is intact.
- A repair could not read the block that it shared, three times over, wrote over its neighbour, and the node served with that hole
  unknown. Failing the write instead would never mend a bad sector, so the node now checks what such a write has cost.
- "Fill proves that nothing after it was acknowledged" is false on a disk that drops writes. Of two copies, one was corrupt at the log's
  end, and the other corrupt behind a dropped write: one head was too few, and history was rewritten. A corrupt entry now raises the
  head wherever it lies. Counting intact ones too was tried, but then an honest tear whose later blocks land raises it.
  In one more seed the header behind the gap was destroyed as well. That is the same bytes as damage to unwritten space, and is a limit.
- After a torn batch the log ends inside a block. Three failed reads of it made the next append write over its entries. The append now
  fails, and the disk is opened again; fill and padding skip such a block. A repair still gives up a shared block after three reads.
- An append tore over older entries, which showed through its padding, so the last copy of a commit was taken for a stray that a repair
  had built on. It now counts if it is of the node's newest term, above theirs, and beyond all that the node was repairing.
- A node without metadata died during its boot, and so used up its memo. That is R6 as written; the oracle had not seen it begin.

**A third ten million** found that the metadata's term is no bound on a garbled entry's. One member lost the three copies that
had its term, and the block with its last commit. The resting copy was from before that term, so the garbled entry ranked
*below* the intact ones, and history was rewritten (seed 3106346). The resting copy had been added as a cure for a needless wait,
and we had asked only whether it had every permit. Raising the term to that of the entry before was enough for this seed, but not for
a garbled entry that opens a term. So a copy that is left alone now gives no bound at all.

**Three ways to destroy a last copy** were then left, one seen and two reasoned. Each had been answered by a guess.
- A proven node cut, at its start, an entry that it had written but never acknowledged, because damage had parted it from the log
  (seed 3092465). Starting unproven would keep it, but then a mere crash could cost the cluster a healthy node. Taking it into the chain,
  with a hole before it, would turn a visibly failed write into a `lost`. So it is kept as a *leftover*: offered, and not answered for.
- Where one entry lies in another's padding, the metadata's term was used to guess which is newer, and a disk can forget that term.
  The outer one is now a leftover too, so nothing is guessed.
- A repair gave up a shared block after three failed reads. More reads, or a longer wait, are the same guess. Reporting the
  neighbours after the write, as before, lets a vote out first. Now the node looks before it writes, keeps what it has fetched in memory,
  and gives the block up only when every entry wanted of it has arrived. A write that meets such a block anyway fails.

**Which part of a head to save.** A node that did not know its disk saved all of its head, also the part that came from a failed read, and
then refused for ever (seed 6062993). With a mark, the next boot reads the tail again, so only the memo's end is saved now. Looking at that
showed the opposite fault too: that a lone copy of the metadata bounds no term was *not* saved, so a second power loss could undo the fix for
seed 3106346. That is reasoned: our one attempt at a script passed without the change. Saving the unbounded head would have saved a failed
read with it again (seed 7038994), so the metadata keeps only the fact that its term may be old.
