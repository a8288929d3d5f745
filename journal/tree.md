# A B+tree of our own

## Problem

The keys live in memory, in an ordered map. Checkpoints and long reads need snapshots of it that do not stop writes. And
etcd's `count` is the size of the whole range, whatever the limit, so paging through a million keys is quadratic unless
counting is cheap.

## How we knew

We measured a library's tree beside our own: random overwrites of records with 30-byte keys, 300,000 a run, one run
each, with mimalloc. The machine was so busy that the same case varied by a factor of two.

## Options

The `OrdSet` of the imbl crate has snapshots, but does not count. Ours has both, in 250 lines.

| | 100,000 keys: ours | imbl | 1,000,000 keys: ours | imbl |
|---|---|---|---|---|
| Count most of the keys | 0.7 µs | 660 µs | 1.7 µs | 10,800 µs |
| Overwrite | 1.2 µs | 1.5 µs | 3.0 µs | 2.8 µs |
| Overwrite, with a snapshot every 8 | 3.0 µs | 3.0 µs | 6.7 µs | 11.1 µs |
| Overwrite in two trees that share records | 1.8 µs | | 8.2 µs | |

The leader needs two states: the committed one, and a speculative one that [runs ahead of the commit](history.md). It
could take a snapshot for each batch and adopt it on commit, or keep two trees that share their records and apply each
entry to both. The last two rows compare those.

## What failed

- **We expected a plain B+tree to beat imbl at writing.** Its first version lost, with 3.3 µs against 1.8, because every
  comparison in a leaf followed a pointer to a record. Leaves now keep a 32-bit hash beside each pointer, so a key that
  is present takes one comparison. Decoding and applying an entry took 3.8, 3.2 and 2.4 µs before, and 1.6, 1.6 and
  2.2 µs after, in three alternated runs. The aim of 1 µs was not met. [Saturation](saturation.md) has what was done
  next.
- **We planned a snapshot for each batch,** to spare applying twice. But a snapshot makes the next write copy a whole
  path, which costs about as much as the second write that it spares.

## Decision

Our own tree, for counting. At writing it is no better than imbl. The leader keeps two trees, and applies committed
entries with the same code as a follower.

A version of a key is one allocation, copied out of the buffer that brought it. A process that holds only the store
takes 60 MB for 100,000 keys of about 430 B, and 2,668 MB for a million of 2 kB (2,048 MB of keys and values).
