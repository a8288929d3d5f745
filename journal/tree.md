# A B+tree of our own

**Problem.** Checkpoints and long reads need snapshots that do not stop writes. And etcd's `count` is the size of the
whole range, whatever the limit, so paging through a million keys is quadratic unless counting is cheap.

**Options.** imbl's `OrdSet` has the snapshots but does not count. Ours has both, in 250 lines. Random overwrites
of records with 30-byte keys, 300,000 a run, one run each, with mimalloc, on a machine so busy that the same
case varied by a factor of two:

| | 100,000 keys: ours | imbl | 1,000,000 keys: ours | imbl |
|---|---|---|---|---|
| Count most of the keys | 0.7 µs | 660 µs | 1.7 µs | 10,800 µs |
| Overwrite | 1.2 µs | 1.5 µs | 3.0 µs | 2.8 µs |
| Overwrite, with a snapshot every 8 | 3.0 µs | 3.0 µs | 6.7 µs | 11.1 µs |
| Overwrite in two trees that share records | 1.8 µs | | 8.2 µs | |

**Choice.** Ours, for counting. At writing it is no better than imbl.

**Wrong guess.** We expected a plain B+tree to beat imbl at writing, and its first version lost: 3.3 µs against 1.8.
Every comparison in a leaf follows a pointer to a record. Leaves now keep a 32-bit hash beside each pointer, so a key
that is present takes one comparison. Decoding and applying an entry, in three alternated runs: 3.8, 3.2 and 2.4 µs
before; 1.6, 1.6 and 2.2 µs after. The aim was 1 µs, and it was not met. [saturation.md](saturation.md) has what was done next.

**The leader's two states.** The leader needs the committed state and one that runs ahead. The plan was a snapshot for
each batch, adopted on commit, to spare applying twice. But a snapshot makes the next write copy a whole path, which
costs about as much as the second write that it spares (the last two rows). So the leader keeps two trees that share
their records, and applies committed entries with the same code as a follower.

**Memory.** A version is one allocation, copied out of the buffer that brought it. A process that holds only the store
takes 60 MB for the usual state, and 2,668 MB for the large one (2,048 MB of keys and values).
