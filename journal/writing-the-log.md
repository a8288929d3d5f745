# Background writes must not stall the log

## Problem

A node's thread blocks while it syncs its log. The same disk also takes three kinds of background work: deleting trimmed
segments, writing checkpoints, and [filling](torn-or-corrupt.md) each new segment with a pattern. Whatever delays a sync
delays clients.

## How we knew

An hour's soak had one gap of 54 ms between acknowledgements, against a limit of 50, and the p99 was several times the
p50. We traced every call on a data file, and set the slow writes beside them. That was on one virtual machine of 8
cores, with ext4 mounted `discard`: five nodes, a full log, 8,000 writes a second.

A gap came with each trim. Unlinking a segment took up to 23 ms, while the disk discarded its blocks, and a sync of the
log waited up to 17 ms behind that. Short runs showed gaps of 30 and 32 ms, never the 54 itself. The other slow writes
came with the fill of each segment, and with checkpoints.

## Options

| One traced run each | p99 | p99.9 | Slowest | Longest gap |
|---|---|---|---|---|
| [The baseline](baseline.md), c72f318 | 10.2 ms | 60.7 ms | 96.8 ms | 32.0 ms |
| A removed file shrinks by 1 MB at a time (66c91c8), with batches as in [disk-bytes.md](disk-bytes.md) | 4.9 ms | 11.3 ms | 19.2 ms | 6.5 ms |
| Fills and checkpoints pause for 15 times as long as each write took (026c342) | 3.5 ms | 4.4 ms | 7.6 ms | 5.2 ms |

Reusing a trimmed segment's file would save the discard altogether. It was not built: it does nothing for checkpoints,
and it would overwrite a backup made of hard links. [It was built later](recycling-segments.md), to write fewer bytes.

## What failed

- **We guessed that a fill could not matter,** since it slowed a sync only to 1 to 3 ms. But a request waits for its own
  batch and for the one before it, at several nodes in turn. Those syncs made requests of 20 ms.
- A fill must hurry if the log is catching up with it. At first it hurried after a fixed stretch of log, which was just
  when the disk was slow.
- **This was not the only cause of gaps.** [Later soaks had longer ones](findings/gaps-in-the-soak.md), some of which
  were never explained.

## Decision

Both changes were kept. The pauses are bounded: a job loses 4 s at most, because a checkpoint's snapshot holds memory
meanwhile. A node grew from 118 to about 140 MB.

Of the slowest 1% of writes, 34% still come within 3 ms of a fill's write, against 10% by chance. For the scrubber it is
13% against 4%, and for the metadata's update of `synced_to` 14% against 6%. Removals showed only in a run on a busy
host (13% against 3%). That update takes 0.3 ms, ten times a second, and stays on the node's thread.
