# Direct I/O, and a plain `fdatasync`

## Problem

Every commit waits for a write and a sync of the log on four nodes. And caulk verifies what is on the disk, so a read
must show the disk's bytes. After a failed sync, the page cache shows bytes that the disk never got.

## How we knew

We built the log both ways. All figures are from one virtual machine of 8 cores, with ext4 mounted `discard`: five
nodes, a full log, 8,000 writes a second.

## Options

Three runs of 30 s each, in turn. The second direct run met a busy host. The last row measures [the price of the fourth
acknowledgement](four-node-quorums-and-permits.md).

| | p50 | p99 | p99.9 | CPU for a write |
|---|---|---|---|---|
| Direct, commit on four. **Chosen** | 2.08 to 2.54 ms | 3.8 to 5.0 ms | 4.9 to 6.9 ms | 297 to 325 µs |
| Through the page cache (9555a7b) | 2.16 to 2.29 ms | 4.6 to 5.3 ms | 21 to 36 ms | 309 to 316 µs |
| Commit on three, which is unsafe (7e4e6cf) | 1.97 to 2.05 ms | 3.5 to 3.6 ms | 4.4 to 4.6 ms | 283 to 293 µs |

Buffered writes gain nothing, and are worse in the tail. We take it that a new segment's [fill](torn-or-corrupt.md), or
a checkpoint, then reaches the disk all at once, at its sync. The kernel also counted 350 bytes written for each byte,
probably a whole large page for each block that was dirtied.

## What failed

We tried to make the calls themselves cheaper. The *memo* is a small record in a memory-backed file, which a node
updates with each batch. One thread made 1,500 writes of a block, twice. These are the median time and the mean CPU:

| | Time | CPU |
|---|---|---|
| Direct write, then `fdatasync`. **Kept** | 93, 95 µs | 42, 41 µs |
| One call, with `RWF_DSYNC` | 109, 115 µs | 49, 44 µs |
| Buffered write, then `fdatasync` | 103, 170 µs | 49, 84 µs |
| The memo by `pwrite`. **Kept** | 1.1, 2.1 µs | 1.8, 3.3 µs |
| The memo through a shared mapping | under 0.1 µs | 0.7, 0.9 µs |

The cost is two trips to a device that has no forced writes, and not the calls. The mapping would save 2 µs for each
batch, at the price of `unsafe` code and a memo that a kill can tear.

## Decision

A direct write and then `fdatasync` for the log, and `pwrite` for the memo.
