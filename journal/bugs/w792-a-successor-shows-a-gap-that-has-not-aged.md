# W792: a successor shows a gap that has not aged

**Status: fixed.** The fix of [W523](w523-an-unset-clock-makes-the-revision-fall.md) left it, as its author noted.

**How it shows.** A cluster that was just restored has a blackout, and boots with clocks ten years behind. Its leader dies while the jump of
the revision ages. A client sees that jump, a second blackout drops it, and the clocks are then right. The next revision is about two
billion lower.

**Cause.** Only the leader that proposes the gap sets `must_age`. Its successor commits the gap along with its own first entry.

**Fix.** A new leader lets its first entry age if its log may have such a gap beyond the commit. That is so if the cluster was restored or
recovered, and the term has leapt since the last state to which no gap was due. The first entry of an era can hold a gap too, which never
waited. It does now, though no test stages that.

**Cost.** In such a cluster, once it has had a blackout, a leader that is elected before it has loaded its state answers one `--fsync-window` later.

**Test.** [`w792_a_successor_shows_a_gap_that_has_not_aged`](../../bug-tests/fixed/w792_a_successor_shows_a_gap_that_has_not_aged.py).
