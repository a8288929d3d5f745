# H3103: changing leaders kept a heal from beginning

**Status: fixed.** A reading of [the design of healing](../healing.md) found it, and its test showed it.

**How it showed.** A cluster that changed its leader more often than `after` never had a member that was due, and its racks never counted as steady.

**Cause.** A leader counts silence from its election.

**Fix.** A healer adds up what successive leaders have told it, as long as all said the same of a member. It counts no time that no leader has vouched for. The sum is only in its memory.

**What was not chosen.** To record silence in the log would change a format. A new leader's own links say nothing of a member that only it could not reach.

**Cost.** Only a healer that keeps running knows the sum. It misses an answer that falls between its last look and an election. The first fix put no bound on that gap, so a healer that had been paused added up
two separate absences, as a test of it showed. The sum now begins anew after a gap of a tenth of `after`.

**Test.** `silence_adds_up_under_changing_leaders_until_one_hears_the_member`, on made-up answers.
