# L1611: a keeper that was fed late vouched for the end

**Status: fixed.** Found by seeds 548 (`--keepers always`) and 9100002820 of `aftermath`, at 46c33973. Release 0.3 has it.

**How it showed.** In a blackout, stamps caught three voters, a fourth had gone dark earlier, and only the fifth had the newest stamped commit. The manual promises a report
then. But the cluster went on, and writes that all had dropped vanished in silence.

**Cause.** A keeper is fed only while a voter is slow, so its entries may begin anywhere. It counted as the second disk if it held any entry at or after that commit.

**Fix.** It counts if it holds the stamped commit itself, or if two voters do.

| Option | Why not |
|---|---|
| Let the manual and the oracle accept later entries. Such a keeper did see the end, so the case is much like K1 | It widens an excuse for a lost write |
| Always ask for the stamped commit itself | A keeper releases what has aged. One that outlived a staggered outage with every write would no longer vouch |

**Cost.** In seeds 0 to 999 of `aftermath --keepers always`, 575 seeds end in a report, against 570 before, and none in a needless one. Seeds that lose a write under an older excuse fell from 71 to 69.

**Tests.** Script `drops/a_keeper_that_was_fed_late_is_no_second_disk`. Planted bug `a-late-keeper-shows-the-end`. Model `LateKeepersShowTheEnd`.
