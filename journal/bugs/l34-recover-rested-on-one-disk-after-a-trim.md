# L34: after an earlier trim, `caulk recover` still left one disk with the only copy of the store

**Status: fixed.**

**How it showed.** In a script that was written against the fix of [L30](l30-one-disk-had-the-whole-store.md). Two members were away while the
others trimmed the log, and two of those others then lost their disks. `recover` went on from the one checkpoint that was left, and the two that had been away gave up
their log and their checkpoints. The one disk died before they had fetched from it, and the next `recover` kept nothing.

**Cause.** The command carried the checkpoint to a majority only if the plan itself moved the trim. An earlier trim was taken to have its majority still.

**Fix.** It also does so if any member that answers holds entries or a checkpoint from before the trim.

**Cost.** Such a `recover` takes W more, and the time to copy, as in L30. Nothing changes if a majority have an aged checkpoint, which is usual.

**Test.** Script `forced_recovery/laggards_are_given_the_checkpoint_before_they_give_up_their_log`. Planted bug `recovery-trusts-an-old-trim`.
