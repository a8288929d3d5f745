# L11: a majority that took writes in an old era set them aside without a word

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** One member missed a forced recovery. With another's old directory it made a majority, and committed writes. When the
two heard of the new era they set those aside, and the cluster went on with no report.

**Cause.** A node entered any newer era, since the operator had accepted the loss of whatever only the absent held. That covers what they held
then, and not what they commit afterwards.

**Fix.** A node that has a leader when it hears of a newer era, and a commit that the era lacks, halts and reports two histories. It enters only a
later era, which a person must make. [L31](l31-an-old-era-without-a-leader-gives-way.md) is the case in which the old side has no leader at that moment.

**Cost.** A new reason for a halt, in the metadata and between peers.

**Test.** Scripts `forced_recovery/an_old_era_that_is_in_use_halts` and `an_old_era_that_is_in_use_halts_whatever_its_clocks_say`. Planted bug `old-era-gives-way-in-silence`.
