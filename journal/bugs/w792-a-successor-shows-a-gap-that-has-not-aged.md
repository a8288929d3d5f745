# W792: a successor shows a gap that has not aged

**Status: open.** The fix of [W523](w523-an-unset-clock-makes-the-revision-fall.md) leaves it, as its author noted.

**How it shows.** A cluster that was just restored has a blackout, and boots with clocks ten years behind. Its leader dies while the jump of
the revision ages. A client sees that jump, a second blackout drops it, and the clocks are then right. The next revision is about two
billion lower.

**Cause.** Only the leader that proposes the gap sets `must_age`. Its successor commits the gap along with its own first entry.

**Lead.** A new leader could wait likewise for a gap that it finds beyond the commit. That has not been tried.

**Test,** expected to fail: [`w792_a_successor_shows_a_gap_that_has_not_aged`](../../bug-tests/open/w792_a_successor_shows_a_gap_that_has_not_aged.py).
