# H98: a quiet node did not make its reserve again

**Status: fixed.** Found by a test of the fix of [H54](h54-a-full-disk-cannot-replace-a-segment.md).

**How it showed.** A full disk used `segment-reserve`, and then had room again. If little was written, it stayed without one, even after a restart, and H54 could recur.

**Cause.** The reserve was made only with a new segment.

**Fix.** A node that serves also makes it as soon as its disk shows room for four segments. If that fails, as under a quota, it waits for the next segment as before.

**Cost.** A node without a reserve asks once more, twice a second, how much is free.

**Test.** Script `regressions/a_used_reserve_is_made_again`.
