# Skipping revisions after a blackout

## Problem

Writes that every disk drops leave no trace, and [their revisions were used again](bugs/w81-revisions-are-used-again.md). A review showed that on real
processes. So the revision must jump. Most such blackouts lose nothing, so the jump must not disturb a client that saw nothing lost. And the jump is a
write like any other: a second blackout can drop it, after clients have seen revisions above it.

## Which entry

| | |
|---|---|
| The entry that begins an era, which 0.1 can apply | It compacts everything. Every watcher would read afresh after each blackout, and after a move of all members to new machines. It also forgets the trim units, so the log could grow to twice its size |
| That entry, read as a gap only by newer programs | Checkpoints would differ between members, which repair each other's |
| One empty write for each revision | Millions of entries |
| **A new entry, in version 2** | A cluster has the old fault until `caulk finalize` |

## How far

| | |
|---|---|
| A fixed number | If the jump is dropped, the next ends at the same revision |
| To the clock's revision | It is one machine's clock, just after a power loss. A right clock and then an unset one take the revision back, and one that is years ahead spoils every later restore |
| Log the target first, and jump when that has aged | Right with any clocks, and our first plan. But each blackout would take W longer. R12 already waits that long for the epoch |
| **A span for each leap of the term since the last entry that was kept** | No clock, and no further wait |

A span must hold two windows of writes: those after a dropped jump, and those before it that are dropped with it. We allow two million a second. A billion more covers disks
that forget more than they may: 35 hours at 8,000 writes a second.

The clock has two small parts, each for a case that leaps do not cover.

- If all disks are put back to the same images twice, the leaps are the same too. So the clock's revision, modulo a billion, is added, and each span has room for that. The second
  jump then most likely ends elsewhere, though it may be lower.
- `restore` and `recover` [go on from the clock](revision-after-recovery.md), and a span is six hours of that. A gap just after one would put the revision ahead of the
  clock, and a second restore would go back. So a gap stops at the clock's revision, if that lies within it. If the leader's clock is less than a minute
  behind the revision, the span has no margins, and is 80 s of the clock.

A restored cluster's first start leaps too, which we had not foreseen. It stays so, because an image of a restored directory can be started twice.

Stopping at the clock gives up something. Within some hours of a restore or a recover, or after some thousands of blackouts, the gap is only as right as the leader's clock. It fails if that is behind by almost exactly
the time since then, or goes back between a dropped jump and the next, or is unset at the first of those alone.

Each way to close that fails with clocks that are right. Ignoring the clock from the second leap on puts the revision hours ahead after a single blackout, in which
several members can leap in turn. A least width does the same for minutes. So it stays [a limit](../docs/operating/limits.md), which needs four rare things in one day.

## Who remembers that a jump is due

The first leader after a blackout can fail between its opening entry and the jump. A rule that compares the leader's term with its log's last would then forget the jump.
So the leaps are counted as entries are applied, and are part of the state until a gap settles them. A checkpoint can be written at just that point, so it has them too.

## Needless gaps

The simulator first demanded that no outage of a rack leaves a gap, and about one seed in 200 failed (267, 548 and 699, at 8eb6b4ec). In each of the six that we traced, the rack lost power again
while a survivor that had fallen behind was repairing. An answer did not say that a member that repairs has kept its power, so the term leapt. It does now, and the simulator
again allows no gap.

## Finer points at release 0.2

These complete [the rule](../docs/internals/protocol-history.md#gaps-in-the-revisions).

1. Applying a leader's first entry adds to the state the leaps since the entry before. Checkpoints keep that number, and no client sees a state in which it is not zero.
2. The next entry with effects leaves a *revision gap*. For each leap it skips two billion revisions, and four million for each second of W. The time adds up to a billion more.
   If the clock's revision (R10) lies within that, the gap ends there. If it is up to a minute before the gap, the billions are left out.
3. A read at a revision in a gap, or a watch from any but its first, is told that it is compacted. The history on both sides stays.
4. The state keeps 64 gaps. With one more it gives up the history up to the oldest.
