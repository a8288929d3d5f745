# K1: a write vanishes if every disk that has it drops it

**Status: fixed.** Found by the review of bbff0a6.

**Fix.** From version 5, [a cluster goes on after a blackout only with proof](../proof-after-a-blackout.md). The write is still lost, but that is reported. The cost is that
every blackout without a backstop needs a person. `--after-blackout resume` keeps the old behaviour, which the rest of this page describes.

**How it shows.** Four or five nodes acknowledge a write, lose power together, and each disk drops its last syncs. The cluster
goes on without the write. That needs every disk to drop all later writes too, since one that is left [shows the gap](l60-intact-writes-past-a-dropped-block.md).
Before `caulk finalize`, the leader's own copy of just one later write shows nothing.

**For an operator.** A write vanishes unreported if every disk that has it drops it, and all later writes, in one power cut. That takes at least four disks of five, not all caught before (one that returns after an election is not), and a quiet cluster or about equal drops. Keepers must lose power too, and drop it unless it was under 100 ms old.
What helps: [A backstop](../../docs/operating/keepers.md#backstops), `--survive-power-loss-of all`, or [put such disks on record](../../docs/operating/limits.md#disks-on-record).

**Cause.** The disks are byte for byte what they would be if the write had never been sent.

**What has narrowed it.** From version 3 the blackout is reported if [stamps](../stamps.md) catch all disks but one, or if four were
[caught in earlier outages](l850-disks-that-were-caught-were-believed-again.md). What is left is a cluster with fewer on record that is quiet, or whose two best disks drop about the same.

**Why no sign can close it.** Disks that all go back to one instant are those of an honest blackout at that instant. So either every blackout is reported, which
an operator can have by making `drops-syncs` on every disk, or some loss is not. A record of "idle" that must age before the first write only moves the instant into a busy spell. The other way out is to acknowledge nothing until no disk
can forget it, which adds `--fsync-window` to every write. `--survive-power-loss-of all` does that, and is too slow to be the
default. A client's receipt from `caulk log append` does reveal the loss. The write's revision [is not used again](w81-revisions-are-used-again.md), but for [K13](k13-a-deposed-leader-has-the-same-revisions.md).

**With keepers,** a commit that rested on them is always reported. So is any other that is over 100 ms old, if [one keeper's disk is honest](l1000-an-honest-keeper-showed-no-loss.md).
So is one of any age, if a keeper keeps its power and [the leader's note](../commit-notes.md) has reached it.

**With a power-safe keeper** it is closed, for as long as that is [a backstop](../backstops.md). 

**Tests.** [The scripts in `proof`](../../crates/sim/scripts/proof), `faults/proof.rs` on real processes, and `bug-tests/fixed/k01_every_disk_drops_the_same_write.py`.

## When the loss is reported

Under `--after-blackout resume`, the loss takes four disks, or all of a smaller cluster, each dropping all later writes too. The same can happen if:

- Some of those disks drop the write, and damage erases every trace of it on the rest before a loss is reported.
- They drop the later entry by which Raft committed it.

[A backstop](../../docs/operating/keepers.md#backstops) rules this out, and so does `--survive-power-loss-of all`. Keepers do not widen it, unless one is [falsely declared power-safe](../../docs/operating/keepers.md#what-a-false-declaration-risks). Otherwise such a loss is reported only if one of these
signs is left:

| Sign | It is missing if |
|---|---|
| Two disks provably dropped what they had acknowledged, and all but one did so or lack a known commit. That is usual under load | The cluster was quiet, or its two best disks dropped about the same, or no proof is left from after its last election, change of members or trim of the log. A keeper that holds that commit counts as a disk. If the one disk kept its power, four must have provably dropped |
| Every disk that acknowledged the write was [on record](../../docs/operating/limits.md#disks-on-record). So with all on record, every blackout is reported | One was not. Four on record are enough only if they could commit without the fifth: they span two racks, and all were ready |
| A keeper kept its power. Or its disk dropped nothing, and the write was acknowledged over 100 ms before the power failed | That keeper was down or cut off then. If it returns late, the cluster may take writes first, and then halts. Nothing is reported if the log has been trimmed past the write by then, and the blackout came before `caulk finalize` or has been followed by 16 more |

So the first blackout of a quiet cluster on new disks shows no sign. While a loss is reported, no write that still has a copy is given up without
`caulk recover`, even if that copy is then destroyed. Only a second blackout within the window can take the report itself back.

A learner's copy saves the write if the learner answers within 10 s of the voters. If it answers later, the cluster halts
and reports two histories.
