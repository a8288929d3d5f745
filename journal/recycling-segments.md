# Recycling segments, so that the log is written once

## Problem

At 8,000 writes a second the five disks wrote 15.1 bytes for each byte of keys and values, where 5 is the least possible.
A machine of 45 nodes wrote 38 TB a day. The largest part, 6.8 bytes, was the *fill*: the pattern with which each new
segment is written, so that [a torn write can be told from a corrupt one](torn-or-corrupt.md). The target was 9, and the
aim 7.

## How we knew

[We had traced every write](disk-bytes.md), and had turned recycling down then. A bare prototype that reused its files
went from 14.0 bytes to 7.0.

What the fill gives is a proof: where it shows, no write finished. Whatever replaces it must be something that neither
damage nor a client can produce, and there must be some of it in every block, since the log can end at any block.

## Options

| What shows that a block is unwritten | Bytes written besides the log | |
|---|---|---|
| The fill, as before | As many again | Shows a tear to within 8 bytes |
| A table of the old blocks' hashes | None | **Unsafe.** Clients chose those bytes. A zeroed block matches an old value of zeros. A value that is written again at the same place matches too, and one flipped bit then makes an acknowledged entry look torn |
| One block of fill after each batch, and nothing else | A block for each batch | A batch is one or two blocks, so this saves little. It sees no tear inside a batch |
| The same with 512 bytes | A sector for each batch | It would look good in our counters, but the device still writes 4 kB |
| **The old entries' headers, and the fill in the blocks that have none** | Those blocks. The old file is read once | A header's checksum depends on the cluster's id and its offset, so it cannot be imitated. Shows a tear to within a block |
| Old headers, and where a block has none, fill only the one after each batch | Little, even for large values | See below |

The last is the only one that would help with values of 64 kB, where fifteen blocks of sixteen have no header. We did not
build it. Blank space would no longer be blank throughout. So a start could not stop searching after 1 MiB of it, the
scrubber could not check it, and a tear in the extra block on three followers would look like an entry that they had all
acknowledged and nobody has.

## What failed

- **A tear that ends after the last old header in its block looks corrupt.** We had held that against recycling. But a tear
  that leaves garbage always looked like that, and the protocol copes: the leader syncs an entry before it sends it, so
  the entry is whole on the leader or was never sent. Only a lone member has nobody to ask, and it keeps the fill.
- **A write that ends inside a block can cover its only old header.** That happens when a repair fetches part of a batch.
  The log then seemed to go on to the end of the block. The rest of such a block now gets the fill.
- **Our benchmark filled the log with values of 200 kB,** so every recycled block needed the fill, and it showed no gain.
  It now fills the log with values of the load's own sizes.

A second reader then found five more faults. Each has a test in `crates/storage/src/tests/recycling.rs`.

- **The plainest tear of all could look corrupt:** one block of a batch lands, and the next does not. We looked for old
  headers only within the entry that spans the two, and the first one often lies after its end. Now one anywhere in its last block counts.
- **A start could empty a backup's file.** With `--fsync-window 0` a start truncates old spares, and a trimmed segment that
  waits to be recycled is one. If it has a second hard link, it is now only unlinked.
- **A forced recovery could make old headers new again,** by taking the log back to where a recycled file had been. A
  misplaced block of the new entries would then have passed for blank space. Such a cut now removes those files.
- **A power loss could undo the renaming of a half-prepared file,** and so leave the next segment's fill under a name that no
  start empties. The directory is now synced first.
- **A write that both begins and ends inside a block** could still cover its only old header.

## Refusals

Does recycling make a cluster refuse more often when nothing is lost? Not that we can count. These are the simulator's
reports of loss, on the same seeds, after the five faults above were mended. A count of 250 varies by about 16 by chance.

| | The fill alone | Recycling | Power losses in a recycled segment (that tore a write) |
|---|---|---|---|
| 72,000 power cuts of all five within a batch, on honest disks | 0 | 0 | 117,000 (49,600) |
| Rack climate, 120,000 crashes: with nothing lost | 255 | 247 | 25,300 (5,800) |
| The same: for a real loss | 126 | 119 | |
| Usual climate, 400,000 crashes: with nothing lost | 831 | 790 | 43,700 (7,000) |
| The same: for a real loss | 693 | 709 | |

That rests on the leader syncing a batch before it sends it. [Without that](sending-before-the-sync.md), the first row has 7.

## What it costs in proof

- A word of fill has 64 bits, and a header's checksum 32. A client cannot compute one, but can fill a value with guesses. The
  largest value holds some 200,000, so if that very entry is then the last in the log and is corrupted, it would pass for torn about once in 20,000 times.
  So writes look for that ([W893](bugs/w893-a-value-imitates-an-old-header.md)).
- The block at the log's end may have a single old header. Damage to that makes the log seem a block longer, which errs on the safe side.
- A cluster that shrinks to one voter still uses up the one or two recycled segments that it has.

## Decision

A trimmed segment's file waits under a temporary name, up to one trim's worth of them. When it is needed, a background
job reads it and writes the fill into the blocks that have no old header. Its new name says where in the log it was
before, which is what its old headers are checked against. A file with a second hard link is left alone.

Nothing is saved until the log has first been trimmed, which takes seven minutes at the reference load.

## Without reading

At first a disk read about as many more bytes as it wrote fewer. So the writer now keeps a bit for each block that it has appended a header to, which is 512 bytes for a segment. A cut, a repair, or
damage that is found, ends that knowledge for the segment, and so did a restart, [until the maps were saved](fewer-bytes.md). It is then read as before. One block is always read, to see that the file has not shrunk.

The price is that a header may have rotted unnoticed. That block then looks written. If the log ends just there at a power loss, the node takes it to be a block longer.
Three nodes with logs of 64 MB, at 8,000 writes a second, read 3.6 MB/s each before and 1.0 after, of which 0.6 was the scrubber. They wrote 4.0 and 3.9. That is one run of each.
The first 1,800 seeds with this, of the rack, harsh and usual climates, had no needless refusal. That is too few to show a small rise among the refusals that the simulator excuses.
