# K874: a trimmed receipt is refused after `recover`

**Status: open.** It is the price of the fix of [W13](w13-a-tail-skips-records.md), as its author noted.

**How it shows.** After any forced recovery, an append after a trimmed receipt is refused, even if that record was kept. So is a read by index alone.

**Cause.** A recovery uses indexes again. An index alone is the same in both histories, and the entry that could tell their receipts apart has been trimmed.

**Why no whole fix exists.** The same request can come from a client of the history that was given up. Remembering where the first recovery cut the log would let earlier places through, but no later one.

**Test,** expected to fail: [`k874_a_trimmed_receipt_is_refused_after_recover`](../../crates/sim/open-bugs/k874_a_trimmed_receipt_is_refused_after_recover).
