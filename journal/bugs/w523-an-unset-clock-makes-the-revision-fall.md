# W523: an unset clock in a blackout after a restore makes the revision fall

**Status: open.** A test of outages on real processes found it.

**How it shows.** A cluster that was just restored has a blackout, and boots with clocks ten years behind. A client sees the revision jump. A second
blackout drops that jump, and the clocks are then right. The next revision is about two billion lower.

**Cause.** `gap_end` (`revision/gap.rs`) passes the true clock if the leader's is unset, and stops at it otherwise.

**Lead.** Log the jump's target, and let that age, before any client sees it.

**Test,** expected to fail: [`w523_an_unset_clock_makes_the_revision_fall`](../../bug-tests/open/w523_an_unset_clock_makes_the_revision_fall.py).
