# K1: a write vanishes if every disk that has it drops it

**Status: open.** Found by the review of bbff0a6.

**How it shows.** Four or five nodes acknowledge a write, lose power together, and each disk drops its last syncs. The cluster
goes on without the write. That needs every disk to drop all later writes too, since one that is left [shows the gap](l60-intact-writes-past-a-dropped-block.md).
Before `caulk finalize`, the leader's own copy of just one later write shows nothing.

**Cause.** The disks are byte for byte what they would be if the write had never been sent.

**What has narrowed it.** From version 3 the blackout is reported if [stamps](../stamps.md) catch all disks but one, or if four were
[caught in earlier outages](l850-disks-that-were-caught-were-believed-again.md). What is left is a cluster with fewer on record that is quiet, or whose two best disks drop about the same.

**Why no fix can close it.** Disks that all go back to one instant are those of an honest blackout at that instant. So either every blackout is reported, which
an operator can have by making `drops-syncs` on every disk, or some loss is not. A record of "idle" that must age before the first write only moves the instant into a busy spell. The other way out is to acknowledge nothing until no disk
can forget it, which adds `--fsync-window` to every write. `--survive-power-loss-of all` does that, and is too slow to be the
default. A client's receipt from `caulk log append` does reveal the loss. The write's revision [is not used again](w81-revisions-are-used-again.md), but for [K13](k13-a-deposed-leader-has-the-same-revisions.md).

**With keepers,** a commit that rested on them is always reported. So is any other that is over 100 ms old, if [one keeper's disk is honest](l1000-an-honest-keeper-showed-no-loss.md).
So is one of any age, if a keeper keeps its power and [the leader's note](../commit-notes.md) has reached it.

**With a power-safe keeper** it is closed, for as long as that is [a backstop](../backstops.md). It stays open for every other cluster.

**Test,** expected to fail:
[`k01_four_disks_drop_a_write`](../../crates/sim/open-bugs/k01_four_disks_drop_a_write).
