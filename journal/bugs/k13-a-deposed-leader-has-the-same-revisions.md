# K13: after a lost write, a deposed leader's last writes can have its revision

**Status: fixed.** Usual seed 1370 of the simulator found it, when [L81](l81-an-image-whose-log-is-gone.md) gave that seed other dice.

**Fix.** From version 5 [the blackout is reported](../proof-after-a-blackout.md). If a person then goes on, the old leader's writes are kept with their revisions, since they may have been acknowledged.
But those revisions are put in doubt, so a client that names one is told "compacted". A guard that compares a key's revision can still be fooled, if the kept write and the vanished one
changed the same key at the same revision ([W3133](w3133-a-guard-passes-on-a-write-that-its-client-never-saw.md)). Under `--after-blackout resume` all is as the rest of this page describes.

**How it shows.** It takes [K1](k01-every-disk-drops-a-write.md) within W of an election. A leader is cut off, with writes that it cannot commit. The others elect another, acknowledge writes, lose power, and all drop both the election and those writes.
The old leader's writes are then committed, with revisions that clients saw for the lost ones. The [gap](../revision-gaps.md) comes only after them.

**For an operator.** If that happens within 2 s of an election, the old leader's last writes can take the revisions of the vanished ones.
What helps: The same as for K1.

**Cause.** A write gets its revision before it is in the log, and a new leader goes on from the last that it has.

**Why the revisions cannot be kept apart.** For all that the recovery can tell, the old leader's writes were acknowledged. So it may neither cut them nor number them anew. It could be prevented in two ways, and each costs every failover:

- A gap in the revisions whenever the old leader has not voted. Clients that count on consecutive revisions would meet that often.
- No acknowledgement until the election has aged, which adds W. `--survive-power-loss-of all` does that.

The first was weighed again, and not built. A leader that is killed or goes silent does not vote either, and its disk may hold the same writes as one that
is cut off. So the new leader cannot tell the two apart, and only a hand-over would keep consecutive revisions. Skipping only where the electors are on record would gain
nothing, since their blackout is reported anyway.

**What has narrowed it.** It needs a silent K1. That is now reported under load even if the old leader keeps its power ([L851](l851-a-running-node-knew-no-new-stamp.md)), and at any pace
once four disks are on record ([L850](l850-disks-that-were-caught-were-believed-again.md)). [The study](../stamps.md) has the counts.

**Weighed, and not built:** after a leap, to call everything compacted from the first entry that a quorum lacks, and write those keys again. The recovery cannot tell this
case from any other blackout. When three disks drop, a quorum lacks up to two seconds of acknowledged writes: 1,361 entries in one traced seed. Each would get an event and a
`mod_revision` that no client caused, and their holders' guards would fail. That is a wrong answer in an outage that must be survived, for one in an outage that has already lost a write.

**Test.** Script `proof/a_deposed_leaders_revisions_are_in_doubt`.
After an excused lost write, the simulator's seeds now pass over what leaders of earlier terms had already written. All later entries are judged as before.

**A kindred case** is [K3001](k3001-a-forgotten-leap-is-made-again.md).
