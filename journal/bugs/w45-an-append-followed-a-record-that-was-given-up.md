# W45: an append followed a record that a forced recovery had given up

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** `caulk recover` gave a record up, and `append --after` its receipt was refused. Once the log had been trimmed past that index,
it was accepted. A script then showed a second way: a member checked the receipt, had no leader to send the append to, heard of a recovery that gave
the record up, and appended in the new history.

**Cause.** A trimmed receipt passed, since it could only be of this history. That is untrue after a forced recovery, as
it was [after a restore](w14-receipts-after-a-restore.md). And the check and the append are two steps, between which the history could be replaced.

**Fix.** A cluster that has had a forced recovery refuses to append after a receipt that is trimmed. `Check` still says "trimmed", which is all that is known.
A member that enters a new era checks again the receipt of each append that it has yet to send. One that was sent is for a leader of the old era, and ends as unknown.

**Cost.** On such a cluster, for good, a writer whose last record has been trimmed is refused although it may have lost nothing. It must append once without
`after`. Nobody knows how many indexes were given up, so no index is safe. A receipt that named its era would spare those of the present one.

**Test.** Scripts `forced_recovery/no_append_follows_a_trimmed_record_that_was_given_up` and `forced_recovery/a_receipt_is_checked_again_after_a_recovery`.
