# Bugs in reading the end of a damaged log

After a power loss a node reads its log from `synced_to` (the newest entry that its metadata knows to be synced) up to
[the fill](../torn-or-corrupt.md) (the pattern in unwritten space). From what it finds, it works out a *bound* on what
it may have acknowledged, `acked_at_most`. If a majority's bounds lie above every log that can be assembled, the cluster
reports `lost`. So a bound that is too high causes a needless refusal, and one that is too low can rewrite history. The
simulator found both. Other terms are in [the glossary](../../docs/internals/glossary.md).

## The first ten million crashes

They gave 21 reports of loss that the simulator's oracle called needless. Printing the answers to each survey showed
three ways in which a node spoiled its own evidence. Each became a regression script.

- A follower that jumped ahead to the leader's commit saved its new `synced_to` before the segment after it existed. A
  power loss in between left its bound infinite, on a perfect, honest disk (5 seeds). The segment now comes first.
- A node that lost power while it refilled its log read its own gaps as garbled entries. It gave them its current term,
  which can be above that of the log it was fetching (4 seeds). The metadata now names that target. Ignoring the tail
  once there is a target would be simpler, but the metadata may be a stale copy, and then the tail is the only evidence
  of what was acknowledged since.
- Opening the disk again in the same process forgot a bound that the process knew exactly. A lone member reported a loss
  after a failed sync tore a write (1 seed). The bound is now carried over.

Two more seeds were chunks hidden by a bad manifest, which had just been mended. In the other 9 the node still refuses,
and the oracle [excuses](../excuses.md) each kind apart:

- Every newer copy of the metadata is gone. [The resting copy](../metadata-copies.md) is from when the node's bound was
  infinite, or from a run that its memo does not know (5 seeds). That is an older disk, in effect.
- With one member, a batch is torn before its end, a later entry of it lands, and then all metadata is lost (3 seeds).
  An acknowledged write that the disk dropped looks the same, and only `synced_to` told them apart.
- A disk keeps a cut of the log, and forgets that `synced_to` was lowered first (1 seed). That looks like a finished
  entry that is gone. Waiting the fsync window between the two would close it, and would add that time to each recovery
  that cuts below its `synced_to`.

## The second ten million

One seed each.

- A disk forgot that the repair journal had been emptied, but kept a later repair of the same block. Replaying the
  journal then destroyed the last copy of a committed entry. A replay now goes around whatever is intact.
- A repair could not read a block that it shared with another entry, three times over. It wrote over that neighbour, and
  the node served with the hole unknown. Failing the write would never mend a bad sector, so the node was made to check
  what such a write had cost.
- "Fill proves that nothing after it was acknowledged" is false on a disk that drops writes. Of two copies, one was
  corrupt at the log's end, and the other corrupt behind a dropped write. One bound was too few, and history was
  rewritten. A corrupt entry now raises the bound wherever it lies. We tried counting intact ones too, but then an
  honest tear whose later blocks land raises it. In one more seed the header behind the gap was destroyed as well. That
  is the same bytes as damage to unwritten space, and is a limit.
- After a torn batch the log ends inside a block. Three failed reads of that block made the next append write over its
  entries. The append now fails, and the disk is opened again. Fill and padding skip such a block. A repair still gave
  up a shared block after three reads.
- An append tore over older entries, which showed through its padding. So the last copy of a commit was taken for a
  discarded entry that a repair had built on. It was then made to count if it was of the node's newest term, above
  theirs, and beyond all that the node was repairing.
- A node without metadata died during its boot, and so used up its memo. That is the rule as written. The oracle had not
  seen the boot begin.

## The third ten million

The metadata's term is no bound on a garbled entry's. A lone member lost the three copies of the metadata that had its
term, and the block with its last commit. The resting copy was from before that term, so the garbled entry ranked
*below* the intact ones, and history was rewritten (seed 3106346). The resting copy had been added as the cure for a
needless wait, and we had asked only whether it had every permit. Raising the term to that of the entry before was
enough for this seed, but not for a garbled entry that opens a term. So a copy that is left alone now gives no bound on
the term at all.

## Three ways to destroy a last copy

One was seen, and two were reasoned. Each had been answered by a guess.

- At its start after a crash, a node cut an entry that it had written but never acknowledged, because damage had parted
  it from the log (seed 3092465). Treating the crash as a power loss would keep the entry, but then a mere crash could
  cost the cluster a healthy node. Taking the entry into its history, with a hole before it, would turn a visibly failed
  write into a `lost`. So it is kept as an *unchained entry*: offered to peers, but not answered for.
- Where one entry lies in another's padding, the metadata's term was used to guess which is newer, and a disk can forget
  that term. The outer one is now an unchained entry too, so nothing is guessed.
- A repair gave up a shared block after three failed reads. More reads, or a longer wait, are the same guess. Reporting
  the neighbours as damaged after the write lets a vote out first. Now the node looks before it writes, keeps what it
  has fetched in memory, and gives the block up only when every entry wanted of it has arrived. A write that meets such
  a block anyway fails.

## Which part of a bound to save

A node that did not recognise its disk saved all of its bound, also the part that came from a failed read, and then
refused for ever (seed 6062993). As long as there is a `synced_to`, the next boot reads the tail again. So only the end
of the log that the memo gives is saved now.

Looking at that showed the opposite fault too. That a lone copy of the metadata bounds no term was *not* saved, so a
second power loss could undo the fix for seed 3106346. That is reasoned: our one attempt at a script passed without the
change. Saving the infinite bound would have saved a failed read with it again (seed 7038994), so the metadata keeps
only the fact that its term may be old.
