# How far the revision jumps after a forced recovery

## Problem

etcd's clients rely on revisions that never fall. A watch that resumes from a revision above the store's misses events
without being told. [`caulk recover`](forced-recovery.md) gives up entries, and with them the knowledge of how high the
revision had been. So the new revision must be above any that a client may have seen, although the disks that it is
worked out from are known to be unreliable.

## How we knew

At first by argument, and the simulator demanded, in every forced recovery, that the revision never fall. But it never
destroyed all memory of one recovery before the next. A check of 0785927 on real processes did, in two ways:

- Two members miss the first recovery, and the other three then lose their disks. The revision fell from 1000000601 to
  1000000461.
- All five attend both, but lose their metadata and an early entry in between.

## Options

| | |
|---|---|
| The kept revision plus 1,000,000,000 | It can fall in two ways. If every checkpoint is gone, the kept revision is 1, and at 8,000 writes a second the old one passes a billion in 35 hours. And a second recovery can discard the first one's jump |
| Add up the earlier jumps as well | That cures the second case, but the jump doubles with each recovery |
| The last recovery's revision, plus the highest log index that any member names, plus a billion | The design at 0785927. It needs some disk to remember the last recovery |
| The greater of that and the clock, in microseconds | A billion microseconds are 17 minutes, so a second recovery soon after the first runs that far ahead of the clock. A third, whose disks have forgotten both, comes out lower. Quick repeats are usual, since a recovery can uncover more damage |
| The clock in nanoseconds, so that the margin is one second | About 1.8e18, and clients that parse JSON numbers as doubles round anything above 2^53, which is 9.0e15 |
| **The clock in microseconds, with no margin, if that is above all that the disks account for. Otherwise what they account for, plus a billion** | Below 2^53 until the year 2255. It rests on a cluster taking fewer than a million revisions a second |

The last two requirements pull against each other, and no rule can meet both in full. If every recovery keeps a margin
above the one before, enough of them pass any clock. So the clock replaces the margin when it can be believed.

## What failed

- The first option was our plan, and the third shipped with its gap.
- The third also counted a restored cluster's revision again at each recovery, because such a log begins at the index of
  its revision. That was harmless with small revisions. A backup of a recovered cluster now has one near 1.8e15, and its
  fifth recovery would have passed 2^53. Entries are now counted from the start of their own era.
- "Use the clock whenever it is ahead of the disks" believes a clock that was never set: twenty minutes into 1970 is
  already past a billion. Only the years 2025 to 2200 count.

## Decision

The last option, in `crates/consensus/src/revision.rs`.

- The time is the median of the operator's clock and the members', so one wrong clock changes nothing.
- The new leader applies the same rule to the revision of the state that was kept, which may show a jump that all
  metadata has forgotten.
- `caulk recover --min-revision N` goes on from above N. Whenever the result is not the time, `recover` says to write it down.

Two cases are left, and both need most of the clocks to be wrong. If the disks have also forgotten the last recovery,
only `--min-revision` helps. And a wrong time that happens to fall just above what the disks account for is believed.
It does harm if absent members used revisions beyond it: for 8,000 such writes, that is a window of 8 ms.
