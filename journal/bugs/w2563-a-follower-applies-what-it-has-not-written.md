# W2563: a follower applies what it has not written

**Status: fixed.** A review of the code found it, and a script then showed it.

**How it showed.** A follower's write was slow, and the log was trimmed beyond all that it had synced. It then answered a serializable read with a value that was not on its disk. After a crash it would have
gone back to an older revision. The write was committed on the others, so nothing was lost.

**Cause.** A node applies only the commits that it has written. But a state must reach the trim point, so `written_commit` gave up its limit once the trim point had passed it.

**Fix.** A node whose trim point passes its written end first waits for its write, as it already did after a jump.

**Cost.** Such a follower waits for its disk once for each trim that overtakes it.

**Test.** `in_flight/w2563_a_trim_lets_no_follower_apply_what_it_has_not_synced`.
