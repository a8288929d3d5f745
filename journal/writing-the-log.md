# Writing the log, and what gets in its way

All on one virtual machine of 8 cores, with ext4 mounted `discard`: five nodes, a full log, 8,000 writes a second.

**The problem.** An hour's soak had one gap of 54 ms, and p99 was several times p50. We traced every call on a data file, and set the
slow writes beside them. A gap came with each trim: unlinking a segment took up to 23 ms, the disk discarding its blocks, and a sync of
the log waited up to 17 ms behind that. Short runs showed gaps of 30 and 32 ms, never the 54 itself.
The other slow writes came with the fill of each segment, and with checkpoints.

**Wrong guess:** that a fill could not matter, since it slowed a sync only to 1 to 3 ms. But a node's thread blocks on its log, so a request
waits for its own batch and for the one before it, at several nodes in turn. Those syncs made requests of 20 ms.

| One traced run each | p99 | p99.9 | Slowest | Longest gap |
|---|---|---|---|---|
| `baseline` | 10.2 ms | 60.7 ms | 96.8 ms | 32.0 ms |
| A removed file shrinks by 1 MB at a time (66c91c8), with batches as in [disk-bytes.md](disk-bytes.md) | 4.9 ms | 11.3 ms | 19.2 ms | 6.5 ms |
| Fills and checkpoints pause for 15 times as long as each write took (026c342) | 3.5 ms | 4.4 ms | 7.6 ms | 5.2 ms |

The pauses are bounded. A job loses 4 s at most, since a checkpoint's snapshot holds memory: a node grew from 118 to about 140 MB. A fill
hurries if the log is catching up with it; at first it hurried after a fixed stretch of log, which was just when the disk was slow.
Reusing a trimmed segment's file would save the discard altogether. It was not built: it does nothing for checkpoints, and it would overwrite
a backup made of hard links.

Of the slowest 1% of writes, 34% still come within 3 ms of a fill's write, against 10% by chance; for the scrubber it is 13% against 4%, and
for the mark 14% against 6%. Removals showed only in a run on a busy host (13% against 3%). The mark takes 0.3 ms, ten times a second, and stays on the node's thread.

**That was not the only cause.** The next long soak had a gap of 86 ms, again soon after the log was filled. Five short soaks with nothing
else on the machine had none over 9 ms. Longer ones came from outside:

- Another program wrote and synced 200 MB on the same disk: 87 ms. The kernel wrote back 82 MB of other files: 48 ms. All five nodes sat in
  one write or sync of the log, with no work of their own in the way. The long soak was not traced, so this is only a likely cause of its gap.
- On a busy host, which also stopped whole processors for up to 18 ms, one soak of 90 s had a gap of 51 ms. Each of its three worst
  moments had writes of a fill in it, taking 12 to 23 ms. Whether they were cause or victim is not known. If cause, reusing files is the cure to try.

So sync the machine before a soak, and leave it alone.

An hour at fb6c77e then had four gaps of 58 to 88 ms, at multiples of two minutes from each other, and nothing to say why. So the soak now has a witness: a sleeping
thread on each processor, a probe of the disk, and the times of checkpoints and trims. Tried with a pause of 200 ms, it tells a stopped machine from stopped nodes. The next hour
(592f208) had no gap over 26 ms; a processor stalled for up to 21 ms, and the probe for 15 ms. So those four gaps remain unexplained, and no change was aimed at them.

## Buffered against direct, and the fourth acknowledgement

Three runs of 30 s each, in turn. The second direct run met a busy host.

| | p50 | p99 | p99.9 | CPU for a write |
|---|---|---|---|---|
| Direct, commit on four. **Chosen** | 2.08 to 2.54 ms | 3.8 to 5.0 ms | 4.9 to 6.9 ms | 297 to 325 µs |
| Through the page cache (9555a7b) | 2.16 to 2.29 ms | 4.6 to 5.3 ms | 21 to 36 ms | 309 to 316 µs |
| Commit on three, which is unsafe (7e4e6cf) | 1.97 to 2.05 ms | 3.5 to 3.6 ms | 4.4 to 4.6 ms | 283 to 293 µs |

Buffered writes gain nothing, and lose the tail: we take it that a fill or a checkpoint then reaches the disk all at once, at its sync.
The kernel also counted 350 bytes written for each byte, probably a whole large page for each block dirtied. And a verifying read has to
get past the cache, which after a failed sync shows bytes that the disk never got.

The fourth acknowledgement costs about 0.1 to 0.2 ms at p50 and 0.3 to 0.5 ms at p99, leaving the busy run out, and no disk bytes: all five
write every entry anyway. Its real price is that one slow follower is free and two are not, and the wait of W when two are lost
([four-node-quorums-and-permits.md](four-node-quorums-and-permits.md)).

## What did not pay

One thread, 1,500 writes of a block, twice; the median time and the mean CPU:

| | Time | CPU |
|---|---|---|
| Direct write, then `fdatasync`. **Kept** | 93, 95 µs | 42, 41 µs |
| One call, with `RWF_DSYNC` | 109, 115 µs | 49, 44 µs |
| Buffered write, then `fdatasync` | 103, 170 µs | 49, 84 µs |
| The memo by `pwrite`. **Kept** | 1.1, 2.1 µs | 1.8, 3.3 µs |
| The memo through a shared mapping | under 0.1 µs | 0.7, 0.9 µs |

The cost is two trips to a device that has no forced writes, not the calls. The mapping would save 2 µs a batch, for `unsafe` code and a
memo that a kill can tear.
