# W2701: an empty page's receipt is refused after a recovery

**Status: fixed.** A test of clients and their libraries found it, at 5d6fa5e9.

**How it shows.** At any time after a `caulk recover`, one entry has one hash in a page with records, and another as the `last` of an empty page. Once it is trimmed, an append after the first is taken.
One after the second gets `FAILED_PRECONDITION`, which blames a recovery that came before the entry. Nothing is appended, so the error is on the safe side.

**Cause.** The empty page in `serve` of `calls/reads.rs` gave the plain receipt, which lacks the era's stamp.

**Fix.** It is stamped as any other is.

**Cost.** None.

**Test.** [`w2701_an_empty_pages_receipt_is_refused_after_a_recovery`](../../bug-tests/fixed/w2701_an_empty_pages_receipt_is_refused_after_a_recovery.py).
