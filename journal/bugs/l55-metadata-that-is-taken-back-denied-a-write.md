# L55: old metadata that was taken back denied a misplaced write

**Status: fixed.** Found by a test of the fix of [L53](l53-old-metadata-denied-a-write.md).

**How it showed.** As L53, but the node could read none of its metadata for over 10 s, and took back the three older copies when the errors had passed. Four members went on without an
acknowledged write that the fifth held, and nothing was reported.

**Cause.** Taking metadata back writes four good copies of it. So the next start could not see that the latest had been missing.

**Fix.** That doubt is saved with the metadata. So is the other thing that a start concludes from copies that it cannot read: that one of them may have the mark of a clean stop.

**Cost.** Such a node's log does not deny plainly, so the four may wait for the fifth, as in L53.

**Test.** Script `recovery/row2a_not_by_old_metadata_that_is_taken_back`. No failure was staged for the mark.
