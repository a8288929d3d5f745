# W14: the receipt of a record that a restore gave up passed for trimmed

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A record was appended after a backup, and the backup was restored. `caulk log check` called its receipt "trimmed",
and `append --after` accepted it.

**Cause.** A restored log begins at the index of its revision, as if all before had been trimmed. Nothing told that from a real trim.

**Fix.** The state records the index after which the log began, and a receipt up to there is contradicted. It is in every checkpoint, so
it outlasts trims and reaches new members.

**Cost.** A checkpoint of a restored or recovered cluster has two more numbers in its first chunk.

**Test.** `a_restored_cluster_contradicts_the_old_ones_receipts_even_after_a_trim_and_a_restart`.
