# L2440: one of two backstops had no writes

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** `/status` called both keepers backstops. The voters dropped a second in a blackout, and one keeper did not return. `caulk recover` gave up 137 to 167 writes, although the other was intact.

**Cause.** The leader fed the second only while the first was 10 ms late, and committed on the word of either.

**Fix.** Every keeper on duty is fed. A commit waits for both backstops, unless one is 10 ms behind the voters. That one is then not waited for until it has caught up.

**Cost.** The second backstop writes as much as the first. One client's simulated mean rose from 3.8 to 4.08 ms.

**What is left.** A backstop that is late lacks the last writes. So a survey waits for both, and if only the late one returns, `caulk recover` gives those up.

**Test.** The script `l2440_each_of_two_has_every_write`, and the planted bug `a-commit-waits-for-one-of-two`.
