# Telling torn from corrupt

**The problem.** A bad last entry is either a write that never finished, which must not count against the cluster, or an
acknowledged one that rotted, which must. etcd takes any zeroed sector for a tear, and so can cut committed data.

**Options for what an unwritten block holds.**

| | For | Against |
|---|---|---|
| Zeros, by `fallocate` | No writes in advance | A zeroed block over the last acknowledged entry looks unwritten: on all five, within the mark's 100 ms, that is a silent loss. Each sync also commits the file system's journal, to convert the extent |
| Old contents of a recycled segment | No writes in advance | A tear inside a sector cannot be recognised, so plain tears could be reported as a loss |
| A fill that depends on cluster and offset | Zeroed, flipped and misplaced blocks are never mistaken for it; a tear shows to within 8 bytes | Every byte of log is written twice |

**Chosen:** the fill, because it is the only one under which "unfinished" is a proof. Its price is in the disk bytes of
[docs/performance.md](../docs/performance.md).

**Details that were wrong at first.**
- Padding was going to be left as fill, to save writing it. Then fill after a garbled block could be either padding or the log's
  end. Padding is now zeros, so *any* word of fill means "never finished".
- A flipped bit in a mostly empty 16 MB segment nearly always lands in the fill. If that raised the head, random flips on three
  nodes would be a `lost`. The tail is therefore read from the mark, entry by entry, and stops at the first fill.
- Blocks are 4,096 bytes even where a disk has 512-byte sectors. With smaller ones, a zeroed page over the last entry reaches
  past the log's end, so it could have held further entries, and "one entry damaged on four" would be a refusal.

**The leader syncs before it sends.** Sending first would save one sync of latency. But three followers whose tears leave garbage
and no fill would then have three heads above an entry that nobody finished. With the leader's copy safe, that cannot happen.
