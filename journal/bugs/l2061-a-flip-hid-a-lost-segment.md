# L2061: a flip beyond a lost segment hid that segment's writes

**Status: fixed.** Found by seed 6 of `rack --keepers falsely-safe`. It came with the fix of [L2041](l2041-a-lone-copy-hid-the-writes-after-a-jump.md), so no release has it.

**How it showed.** A member lost its metadata and the segment with the end of its log, and a bit flipped in the blank segment after that. It then said that it had acknowledged nothing in the lost segment,
and was put on record for dropping syncs. By reading, the same false bound could have hidden a lost write.

**Cause.** The flipped block passed for a write beyond a jump, so the tail was read from there, and only from there.

**Fix.** The tail is read from its usual place, and then from each further one. The highest bound holds, and a tear in any counts. A first fix left out
the usual place if an intact entry lay beyond it, which a second reader found. That case has no test.

**Tests.** `a_flip_beyond_a_lost_segment_does_not_shorten_the_log`. Planted bug `a-flip-hides-a-lost-segment`.
