# W61: the revision went backwards on one connection after a status

**Status: fixed.** A test of the fix of [H66](h66-one-answer-stopped-all-serializable-reads.md) found it. That fix caused it.

**How it showed.** A follower that was behind answered `Status` at revision 11. The other members died, and a serializable read on the same
connection was answered at revision 3. `Alarm` did the same.

**Cause.** These headers carry a revision that the node has shown, but may not have applied. A connection noted only those in the store's answers.

**Fix.** It notes the revision in every header.

**Cost.** A connection that has had such a status is ahead of its node, as in [K9](k09-a-connection-is-ahead-of-its-node.md).

**Test.** [`w61_time_goes_back_after_status`](../../bug-tests/fixed/w61_time_goes_back_after_status.py).
