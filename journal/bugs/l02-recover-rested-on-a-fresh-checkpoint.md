# L2: `caulk recover` rested on a checkpoint that had not aged

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** One node had the effect of a lost entry in memory. `recover` had it write a checkpoint, and the others gave up their
log. That node lost power and dropped the checkpoint. The next `recover` kept nothing at all.

**Cause.** The plan counted a checkpoint as soon as it was written, although R8 lets none justify a deletion before it has aged.

**Fix.** The plan waits until some copy of its base has aged. A base that must be pieced together waits until the fences have, and a
search that may have copied chunks makes its node's fence age afresh.

**Cost.** Such a `recover` takes W longer.

**Test.** Script `forced_recovery/the_checkpoint_that_is_kept_has_aged`. Planted bug `recovery-rests-on-a-fresh-checkpoint`.
