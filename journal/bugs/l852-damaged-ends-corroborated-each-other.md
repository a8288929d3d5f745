# L852: damaged ends corroborated the end of the log

**Status: fixed.** Found by the study of blackouts, in the case "three drop, three damaged".

**How it showed.** Three disks dropped syncs, and damage took the last acknowledged write from the other two. The cluster went on in silence in 8 of 160 seeds.

**Cause.** Any two disks that were not caught counted as showing the end. In two of three traced seeds, both had torn a write that they had acknowledged, which no stamp
can tell of. In the third, one had, and the other had lost its last segment.

**Fix.** Once two disks are caught, one that may have acknowledged more than the best chain shows nothing. Of the rest, one must end in a whole write.

**Cost.** In 300 fresh seeds no loss is silent, 12 are reported, and 58 reports are needless, where 4 of 160 were. Two honest tears of an unacknowledged write look the same ([H856](h856-two-honest-tears-beside-three-drops.md)).

**Tests.** Scripts `drops/two_torn_ends_do_not_make_up_for_three_that_dropped` and `drops/a_ruined_end_corroborates_nothing`. Planted bugs `torn-ends-corroborate` and
`a-ruined-end-corroborates`.
