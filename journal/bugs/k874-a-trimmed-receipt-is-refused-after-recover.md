# K874: a trimmed receipt was refused after `recover`

**Status: fixed.** That needs version 4. It was the price of the fix of [W13](w13-a-tail-skips-records.md), as its author noted.

**How it showed.** After any forced recovery, an append after a trimmed receipt was refused for good, even if that record was kept, or was written afterwards.

**Cause.** A recovery uses indexes again, and the entry that could tell two histories' receipts apart has been trimmed.

**Fix.** A forced recovery lists each era with how much it kept, and a receipt names the era of its entry. [The journal](../receipts-and-eras.md) has the options.

**What stays refused.** A read by index alone, since the same request can come from a client of the history that was given up. A trimmed receipt of one of the last records that were kept, if no
member knew it to be committed: an acknowledged record may have had the same index. And one from before a recovery that is not on record, because it was made at version 3, eight more have followed, or every member has lost its metadata.

**Tests.** The script `forced_recovery/k874_a_receipt_that_was_kept_is_taken_once_it_is_trimmed`, and the unit tests of `receipt.rs` and `eras.rs`.
In every seed, the simulator checks that no append follows a receipt that a recovery gave up.
