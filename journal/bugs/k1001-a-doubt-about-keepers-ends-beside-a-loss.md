# K1001: a doubt about keepers ended, although a write was lost

**Status: fixed.** Ragged seed 91000522, with keepers, found it at 0bb91fb3. Eight more seeds showed it at a1487ebf, and in each a keeper lacked its disk.

**How it showed.** A blackout took a write as in [K1](k01-every-disk-drops-a-write.md). A keeper started before its disk was mounted, so a possible loss was reported. Its shut gate then ended the report, and the cluster went on without the write.

**Cause.** A blank voter was waited for, but a blank keeper led to a report. That also invited `caulk recover` while its disk might have the last copy of a write.

**Fix.** The doubts about keepers and about dropped syncs are weighed only after row 4a has every disk. [The design](../what-a-refusal-keeps.md) has the options. The lost write is plain K1, and this fix does not save it.

**Cost.** If that disk is gone for good, the cluster says `waiting` and names it, where it said `lost`. Both need `caulk recover`.

**Tests.** Scripts `keepers/a_doubt_waits_for_the_disk_that_could_end_it` and `keepers/a_doubt_waits_for_blank_keepers_beside_a_survivor`. Planted bug `a-doubt-comes-before-the-wait`. Model `DoubtsComeFirst`.
