# L125: a commit with keepers, just after a leap, could vanish unreported

**Status: fixed.** Found by the model, before any release had keepers.

**How it showed.** After a blackout, ABC committed the first entries with a keeper. All four lost power, and dropped them. The cluster went on.

**Cause.** The terms had leapt, and no entry had followed. So the second outage passed for the rest of the first ([H200](h200-the-last-to-recover-report-a-loss.md)).

**Fix.** The first commit after a leap never rests on keepers.

**Cost.** If only a bare majority is left just then, that commit takes W.

**Test.** Scripts `keepers/the_first_commit_after_a_leap_does_without_keepers` and `power_safe/the_first_commit_after_a_leap_ages_all_the_same`. Planted bug `kept-after-a-leap`. Model `KeptAfterLeap`.

**Since [L400](l400-a-staggered-blackout-lost-kept-writes.md)** a blackout is reported whenever no keeper vouches. The planted bugs and the model's variants that only widened the exception went with it.
