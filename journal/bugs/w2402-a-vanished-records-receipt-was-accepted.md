# W2402: the receipt of a record that a blackout took was accepted once it was trimmed

**Status: fixed.** A test of [the recovery that keeps the history](../proof-after-a-blackout.md) found it on real processes, before any release had that.

**How it showed.** A blackout dropped a record, and `caulk recover` went on without an era. An append after that record's receipt was refused until the log was trimmed past it, and was then accepted.
A reader that resumed by index alone was not refused either.

**Cause.** Such a recovery uses indexes again, but only eras were on record for receipts. The simulator made its check of such appends only after an era.

**Fix.** The entry before the gap puts the recovery on record in the store, and receipts are stamped and judged by it as by an era. The simulator makes its checks after both kinds.

**Cost.** As after any recovery, a reader must then resume with a receipt. Nothing is recorded where a cluster resumes by itself.

**The first fix was not whole.** A follower forwarded the check, and then judged the leader's `Trimmed` by its own state. One that had just restarted had no state, and one that was paused during the
recovery had an older one. Both accepted the append on real processes, in 5 runs of 5. Now the member that runs the check gives the verdict too, from the state that has reached the read index.
To wait for the follower's own state would have held such appends for as long as it is behind.

**Test.** Script `proof/a_receipt_of_a_vanished_record_is_refused_once_it_is_trimmed`.
