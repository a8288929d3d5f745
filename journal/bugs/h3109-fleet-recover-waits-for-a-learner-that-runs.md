# H3109: `fleet recover` waited for a learner that ran

**Status: fixed.** Random runs of the fleet's commands found it.

**How it showed.** After a blackout just as a learner was added, the command said to bring back that learner, which was running.

**Cause.** A newcomer with no log and no directory on record is not asked, and so was among the absent.

**Fix.** A learner that answers is not waited for. The spare is now asked by the same rule as any other newcomer.

**Cost.** None is known.

**Test.** [`h3109_fleet_recover_waits_for_a_learner_that_runs`](../../bug-tests/fixed/h3109_fleet_recover_waits_for_a_learner_that_runs.py).
