# W41: a write took effect, and its error said that it had not

**Status: fixed.** A test of the clients found it.

**How it showed.** One client listed a store of 40 MB from eight threads. Another on the same machine deleted 5 MB of keys with `prev_kv`.
They were deleted, but it got `UNAVAILABLE`, with a text of caulk's own. Only "request timed out" tells a client not to send a write again.

**Cause.** An answer of 4 KiB or more is dropped if its address has too many unread. Writes and reads got the same error for that.

**Fix.** Every call but a range and a read of the log now gets "request timed out". The answer cannot be kept: a transaction that writes may
return 32 MiB, and thousands can be open.

**Cost.** That error does not name the reason. The node's log and its metrics of overload do.

**Test.** [`w41_a_write_takes_effect_and_is_refused`](../../bug-tests/fixed/w41_a_write_takes_effect_and_is_refused.py).
