# H38: a learner never deleted trimmed log

**Status: fixed.** Who found it was not recorded.

**How it showed.** A learner followed a busy cluster. Its disk grew by all that was written, whatever `--retain-bytes` said, until it was full.

**Cause.** A segment is deleted only once no copy of the metadata names it, and that failed twice over. A learner is unproven, so its
`synced_to` stays where it began, and counted as naming all that follows. And each lesson saved three copies, which put off the
refreshing of the fourth for as long as lessons came.

**Fix.** A copy that says that its node is open-ended names only its holdings and what follows its trim point, since a boot learns
nothing from its `synced_to` (`Summary`, in `metadata.rs`). A lesson that only extends the chain is saved lazily, as a voter's appends are
(`extend`, in `context/disk.rs`). No promise rests on a learner's disk.

**Cost.** None. A learner syncs less.

**Test.** [`a_learner_deletes_old_log`](../../crates/sim/scripts/catching_up/a_learner_deletes_old_log).
