# Telling a torn write from a corrupt one

## Problem

After a power loss, a node's last entry may fail its checksum. Either the write never finished, and so was never
acknowledged, or it finished and was damaged later. Only the first is safe to drop. If we take every bad entry for a
tear, we lose acknowledged writes. If we take every one for corruption, an ordinary power cut on three nodes looks like
a loss, and the cluster refuses.

The metadata helps only in part. It records `synced_to`, the newest entry known to be synced, but it is written only
every 100 ms. The question is about the entries after that.

## How we knew

etcd takes any zeroed sector in its last record for a tear, and so can cut committed data. What a checksum failure means
depends on what the block held *before* the write.

## Options

What an unwritten block holds. Only the last was built, so the speed of the others was not measured.

| | Extra writes | Where it fails |
|---|---|---|
| Zeros, by `fallocate` | None in advance, but each sync also commits the file system's journal, to convert the extent | A zeroed block over the last acknowledged entry looks unwritten. On all five nodes, within those 100 ms, that is a silent loss |
| The old contents of a recycled segment | None | A tear inside a sector cannot be recognised, so plain tears could be reported as a loss |
| **A *fill*: a pseudo-random pattern that depends on the cluster and the offset** | Every byte of log is written twice | Zeroed, flipped and misplaced blocks are never mistaken for it, and a tear shows to within 8 bytes |

The fill is nearly half of all that a node writes. [Disk bytes](disk-bytes.md) has the figures, and a second look at
recycling.

## What failed

- **Leaving the padding after a batch as fill,** to save writing it. Fill after a garbled block could then be either
  padding or the log's end. Padding is now zeros, so *any* word of fill means "never finished".
- **Counting all damage after `synced_to`.** A flipped bit in a mostly empty segment of 16 MB nearly always lands in the
  fill. If that counted as a possible entry, random flips on three nodes would be reported as a loss. So the tail is
  read from `synced_to`, entry by entry, and stops at the first fill.
- **Blocks as small as a disk's 512-byte sectors.** A zeroed page over the last entry then reaches past the log's end,
  so it could have held further entries, and "one entry damaged on four nodes" would be a refusal. Blocks are always
  4,096 bytes.
- **"Fill proves that nothing after it was acknowledged."** That is false on a disk that drops writes. It and the other
  mistakes that thirty million simulated crashes found are in [the findings](findings/reading-the-tail.md).

## Decision

The fill, because only with it is "unfinished" a proof. It doubles the log's bytes.

One rule of the protocol follows: a leader syncs an entry before it sends it. Sending first would save one sync of
latency. But three followers whose tears left garbage and no fill would then each seem to have acknowledged an entry of
which nobody has a copy, and that is reported as a loss. With the leader's copy safe, it cannot happen.
[We later built that and counted](sending-before-the-sync.md).

Only new files now get the whole fill. [A recycled one](recycling-segments.md) keeps the same proof in the headers of its old
entries, so the log is no longer written twice.

## Finer points at release 0.2

These complete [the format](../docs/internals/format.md#telling-a-torn-write-from-a-corrupt-one).

In a recycled segment, an old header anywhere in the entry's last block counts, since it shows that the block never landed.

Four things keep blank space a proof.

- The segment in which the next entry would begin is created before the entry that leads there is written. So a log that
  ends without blank space has lost something.
- A segment that a repair creates is a new file, and has no fill where entries are still to be fetched, unless the node cannot have
  acknowledged them.
- A spare segment that turns out not to be needed is emptied. It has the same fill as the real one, so a misplaced block
  of it would make an entry look unwritten. One from before a power loss is removed in the background, and at the latest before the next segment is made.
- For the same reason, a cut that takes the log back to where a recycled file was before removes that file.

Two details make the bound safe on disks that drop syncs.

- Such a disk can lose one write and keep a later one, so blank space does not prove that nothing follows. Intact entries beyond
  it are found and offered to peers, and a corrupt one (B) there raises the bound. It does not if W is 0, or
  on a lone member, which would otherwise refuse after an honest power loss.
- An entry without a header has no term. It is taken to be of the node's own term, or of the entry before it if that is
  higher. In a gap that an interrupted recovery was filling, it is of that target's term. If only one copy of the metadata
  is left, which may be an old one, it may be of any term.

A file that has a second hard link, as in a backup, is never recycled or emptied.
