# W2402: the receipt of a record that a blackout took was accepted once it was trimmed

**Status: fixed.** That holds only for a member whose state is current: a follower that is behind still accepts such a receipt, as below. A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes, before any release had that.

**How it showed.** A blackout dropped a record, and `caulk recover` went on without an era. An append after that record's receipt was refused until the log was trimmed past it, and was then accepted.
A reader that resumed by index alone was not refused either.

**Cause.** Such a recovery uses indexes again, but only eras were on record for receipts. The simulator made its check of such appends only after an era.

**Fix.** The entry before the gap puts the recovery on record in the store, and receipts are stamped and judged by it as by an era. The simulator makes its checks after both kinds.

**Cost.** As after any recovery, a reader must then resume with a receipt. Nothing is recorded if the new leader has restarted since it was told, or where a cluster resumes by itself.

**What is open.** A follower forwards the check, and `Calls::finish` then judges the leader's `Trimmed` by the follower's own state. One that has just restarted has no state, and one that was paused during the recovery has an older one.
Both accepted the append on real processes, in 5 runs of 5. Waiting for a state is therefore not enough. The follower must have reached the check's read index, or the member that runs the check must give the verdict.

**Test.** Script `proof/a_receipt_of_a_vanished_record_is_refused_once_it_is_trimmed`.
