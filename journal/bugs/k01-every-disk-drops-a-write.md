# K1: a write vanishes if every disk that has it drops it

**Status: open.** Found by the review of bbff0a6.

**How it shows.** Four or five nodes acknowledge a write, lose power together, and each disk drops its last syncs. The cluster
goes on without the write. That needs every disk to drop all later writes too, since one that is left [shows the gap](l60-intact-writes-past-a-dropped-block.md).
Before `caulk finalize`, the leader's own copy of just one later write shows nothing.

**Cause.** The disks are byte for byte what they would be if the write had never been sent.

**Why no fix can exist.** No recovery can tell the two histories apart. The only way out is to acknowledge nothing until no disk
can forget it, which adds `--fsync-window` to every write. `--survive-power-loss-of all` does that, and is too slow to be the
default. A client's receipt from `caulk log append` does reveal the loss. The write's revision [is not used again](w81-revisions-are-used-again.md), but for [K13](k13-a-deposed-leader-has-the-same-revisions.md).

**With keepers,** those nodes may be a bare majority and its keepers. That is reported, unless every other voter lost power too, before it could
[leave a sign](l170-a-survivors-reboot-hid-a-loss-on-keepers.md): within about 3 s of being cut off or of starting again, or with its process dead, frozen or recovering until then.
Without keepers those writes would not have been acknowledged.

**Test,** expected to fail:
[`k01_four_disks_drop_a_write`](../../crates/sim/open-bugs/k01_four_disks_drop_a_write).
