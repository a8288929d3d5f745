# H87: after a failover, committed transactions of two keys got no answer

**Status: fixed.** A test of the clients found it.

**How it showed.** Two followers died, and 0.2 s later the leader, with 2,000 transactions of two keys under way in a store of 100,000 keys. The next leader committed them all.
Over half the calls waited 13 s and timed out. With one key each, all were answered.

**Cause.** Such an answer is rebuilt from the keys as they were before the entry. For any transaction that named two keys, that was a view of all keys, at a
revision of its own. A member makes those one at a time.

**Fix.** It takes a view of each key that the transaction reads, and none for a key that it only puts. The rebuilt changes must still be the entry's, apart from the versions of
keys that were not read.

**Cost.** None. Transactions that read over 16 different keys, or two ranges, are [H1067](h1067-committed-transactions-of-two-ranges-time-out.md).

**Test.** `an_answer_is_rebuilt_from_the_past_of_just_the_keys_that_were_read`.
