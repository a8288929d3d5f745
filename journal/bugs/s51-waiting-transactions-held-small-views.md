# S51: transactions that waited held small views without a bound

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client sent 600 transactions. Each read 3 MB at eleven old revisions, and then 150 MB at a twelfth. The node grew by 646 MB.

**Cause.** The pool of [S39](s39-a-read-at-an-old-revision.md) leaves out views of up to 4 MiB, so that narrow reads never wait for room.
A transaction keeps those that it has while it waits for the next.

**Fix.** The small views that calls hold are added up. Beyond 64 MiB, a call that holds some and would have to wait for another gets
"too many requests". A read of one small range is never refused.

**Cost.** During such an attack, others' transactions over several old ranges may be refused too.

**Test.** [`s51_waiting_transactions_hold_small_views`](../../bug-tests/fixed/s51_waiting_transactions_hold_small_views.py).
