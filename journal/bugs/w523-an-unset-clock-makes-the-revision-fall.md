# W523: an unset clock in a blackout after a restore makes the revision fall

**Status: fixed.** A test of outages on real processes found it.

**How it shows.** A cluster that was just restored has a blackout, and boots with clocks ten years behind. A client sees the revision jump. A second
blackout drops that jump, and the clocks are then right. The next revision is about two billion lower.

**Cause.** `gap_end` (`revision/gap.rs`) passes the true clock if the leader's is unset, and stops at it otherwise.

**Fix.** If the revision is so high that it may have come from the clock, the gap's entry is committed only once it has aged on a majority. So no
client sees a jump that can be dropped, whichever way the clock is wrong. We first tried to choose a smaller jump when the clock is unset. That only
moves the fault: with a right clock first and an unset one second, the revision then falls.

**Cost.** In a cluster that was once restored or recovered, the first answer after a blackout takes one `--fsync-window` longer.

**What is left.** If the leader fails during that wait, its successor commits the gap without finishing it.

The rest became [W792](w792-a-successor-shows-a-gap-that-has-not-aged.md).

**Test.** [`w523_an_unset_clock_makes_the_revision_fall`](../../bug-tests/fixed/w523_an_unset_clock_makes_the_revision_fall.py).
