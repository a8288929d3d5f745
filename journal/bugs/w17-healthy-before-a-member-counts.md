# W17: `caulk status` says healthy before a returned member counts

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** In a rolling upgrade as the runbook has it, a member that had been on record as away was started again, and the
status was `healthy` at once. Stopping the next member then stopped all writes for W.

**Cause.** The diagnosis looked at the records of who is away. They are dropped when the member returns, but it counts only once the
drop has aged. `/readyz` knew that, by the node's `counts`.

**Fix.** A cluster is `degraded` while a serving voter does not count.

**Cost.** None.

**Test.** `a_member_that_is_back_and_does_not_count_yet_is_not_healthy`.
