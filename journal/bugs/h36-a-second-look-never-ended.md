# H36: a second look at a bad block never ended

**Status: fixed.** Who found it was not recorded.

**How it showed.** All nodes lost power. One had lost its last segments, and had a bad block in a gap of its log. It opened its disk four times a
second for ever, and the others waited for it to finish searching.

**Cause.** A start tries such a block for 10 s ([H3](h03-passing-read-errors-end-in-a-loss.md)). Only the second look read this one, and after its
failure came a quick start. That succeeded, and so began the 10 s again.

**Fix.** A second look that meets a bad block is tried again as a second look.

**Cost.** None.

**Test.** Script `regressions/a_bad_block_that_only_a_second_look_reads`.
