# S7: nested transactions deposed the leader

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client with no user sent transactions of 16 kB, each with 1,600 puts inside 47 levels. Other clients' writes
waited for seconds, and the leader was usually deposed. Deletions did the same.

**Cause.** The check that no key is written twice runs on the node's thread, before the user is checked. It copied every key into
the set of each level above it.

**Fix.** Where two sets meet, to be compared or joined, only the smaller is gone through. A key then moves only into a set that is
at least as large, so a dozen times at most, however deep it lies. The same transactions are refused as before.

**Cost.** None.

**Test.** `command::tests` in `caulk-kv` counts the keys that are gone through, for puts and both kinds of deletion, and compares
the verdicts with a naive search.
