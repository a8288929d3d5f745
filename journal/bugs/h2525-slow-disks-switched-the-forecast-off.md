# H2525: an overload of the disks switched the deadline forecast off

**Status: fixed.** A tester of overload found it in release 0.4.

**How it showed.** Five healthy voters had disks of 3 MB a second, and were offered 6,000 puts a second with a deadline of 1 s. For 16 to 18 of 20 s every call timed out, and none was refused.

**Cause.** A member took any commit that was late by half the window for one that had to age, and then made no [forecast](../deadlines-under-overload.md). The line that it did not shorten kept commits late.

**Fix.** It goes by what the leader says of its voters. Unless too few answer, or there is no leader, the load is to blame and the forecast goes on.

**Cost.** None. While commits really age there is still no forecast, and only [the leader](../a-backlog-in-seconds.md) refuses the excess.

**Test.** [`slow_commits_are_taken_for_ageing_only_if_voters_are_missing`](../../crates/sim/scripts/calls/slow_commits_are_taken_for_ageing_only_if_voters_are_missing).
