# W40: a put that created its key had a previous value

**Status: fixed.** A test of the clients found it, and so did a test of the fix of [S48](s48-a-watch-of-one-past-deletion.md), which brought it.

**How it showed.** One transaction deleted over 32 MiB of values, up to the end of the keys, and put one of those keys again. A watch with
`prev_kv` that read this from the log got the deleted value with the put. A watch that saw it happen got none, as in etcd.

**Cause.** Versions that are left in the log are sought by their key alone, and were given to every event with that key.

**Fix.** A put that creates its key is given none. Any other second event of a key rightly shows what came before the transaction.

**Cost.** None.

**Test.** [`w40_a_put_that_creates_its_key_has_a_previous_value`](../../bug-tests/fixed/w40_a_put_that_creates_its_key_has_a_previous_value.py).
