# W21: for a moment after a majority was wiped, `caulk recover` said that the cluster takes writes

**Status: fixed.** Found by the audit of bbff0a6.

**How it showed.** Three followers were wiped, and `recover` was run at once. It said that there was nothing to recover from.

**Cause.** It took the leader's word, and a leader needs an election timeout to notice that its majority is gone.

**Fix.** It says so only if a read that a quorum confirms succeeds too. While a member leads and no such read does, it asks again, for up to 30 s.

**Cost.** One read, when it refuses.

**Test.** `recover_does_not_believe_a_leader_that_has_lost_its_majority`.
