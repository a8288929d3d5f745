# W967: `verify` was sure that a file of 0.2 had been cut

**Status: fixed.** Found by reading the check of gaps.

**How it showed.** `caulk backup follow` of 0.2 was killed in the middle of a page, and a gap followed. `verify` said that the file "is cut short", though it had lost nothing.

**Cause.** 0.2 did not record where a run ended, so an unfinished page and a cut file leave the same bytes.

**Fix.** Where no head says where the run ended, the message names both causes.

**Cost.** `verify` still fails for that file until it is pruned, since it may have lost the only copy of some writes.

**Test.** `an_unfinished_page_before_a_gap_of_0_2_is_not_said_to_be_a_certain_loss`, in `crates/server/src/archive/tests.rs`.
