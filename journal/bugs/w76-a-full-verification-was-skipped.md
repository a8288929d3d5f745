# W76: `--verify-on-start full` skipped the checkpoints if the first opening of the disk failed

**Status: fixed.** Found by a test of the core.

**How it showed.** A member had a flipped bit in a checkpoint, and its file system was read-only for the first 2 s. It then voted at once, and found the damage under 2 s later. No write was lost.

**Cause.** Every opening read the whole log, but the checkpoints were read only after the first.

**Fix.** With `full`, they are read whenever the disk is opened after a failure. The default, `budget`, promises nothing, and is still tried only once.

**Cost.** With `full`, such an opening takes longer by the reading of the checkpoints, which does not wait for the budget.

**Test.** Script `regressions/a_full_verification_outlasts_a_failed_opening`.
