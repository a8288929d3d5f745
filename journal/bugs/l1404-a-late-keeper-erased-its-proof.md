# L1404: a keeper that returned late erased its proof of a loss

**Status: fixed.** Found by reading, and staged on real processes. Release 0.3 has it.

**How it showed.** With three voters and one keeper down, no roster named the other. After a blackout the voters gave it 10 s, and went on without a write. Its honest disk named that commit, and nothing was reported when it returned.

**Cause.** A keeper took any higher commit over its own, and nobody asked whether the leader's log had the old one.

**Fix.** Its replies show the old commit until the leader names its run. A leader that lacks that commit never does, and halts once it has committed past it. That needs no new byte. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** A new leader needs one more round trip to each keeper before it counts it. Nothing is noticed if the log has been trimmed past that commit, or if the leader or the keeper runs 0.3.

**Tests.** Script `drops/a_keeper_that_returns_late_still_shows_what_was_dropped`. Planted bug `a-late-keeper-forgets-its-commit`. The model in `late_keeper.rs`.
