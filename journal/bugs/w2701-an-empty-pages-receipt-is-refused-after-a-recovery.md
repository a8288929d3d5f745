# W2701: an empty page's receipt is refused after a recovery

**Status: open.** A test of clients and their libraries found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** At any time after a `caulk recover`, one entry has one hash in a page with records, and another as the `last` of an empty page. Once it is trimmed, an append after the first is taken.
One after the second gets `FAILED_PRECONDITION`, which blames a recovery that came before the entry. Nothing is appended, so the error is on the safe side.

**What helps.** Append after a receipt from an append or from a page with records.

**Cause,** by reading. The empty page in `serve` of `calls/reads.rs` uses `state.at.into()`, which lacks the era's stamp.

**Lead.** Use `Receipt::of(state.at, eras)` there, and in the comparison with `after`.

**Test,** expected to fail: [`w2701_an_empty_pages_receipt_is_refused_after_a_recovery`](../../bug-tests/open/w2701_an_empty_pages_receipt_is_refused_after_a_recovery.py).
