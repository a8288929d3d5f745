# L30: after `caulk recover`, one disk had the only copy of the store

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** One node had the effect of a lost entry in memory, and `recover` went on from its checkpoint. The others gave up their log and
their older checkpoints. That node's disk died before they had fetched the new one, and the next `recover` kept nothing.

**Cause.** The plan was applied as soon as one copy of its checkpoint had aged ([L2](l02-recover-rested-on-a-fresh-checkpoint.md)). R9 lets log go
only for a checkpoint that has aged on a majority.

**Fix.** If the plan gives up log for a checkpoint, the command first carries its chunks to a majority, and waits until those copies have aged. Halted
members fetch nothing, and stand-ins may not reach their peers yet. If no chunk is stored for a whole `--timeout`, as on full disks, it stops
with nothing given up, unless `--accept-few-copies` is given.

**Cost.** Such a `recover` takes W more, and the time to copy what the members' own checkpoints lack. With 150 MB of values on one node and four wiped, the
whole command took 15 s, on an overloaded machine.

**Test.** Script `forced_recovery/the_checkpoint_that_is_kept_is_on_a_majority`. In
`crates/lab/tests/faults`, `no_log_is_given_up_unasked_for_a_checkpoint_that_the_others_cannot_store`. Planted bug `recovery-rests-on-one-disk`.
