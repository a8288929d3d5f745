# L8: a learner with the last copy was passed over

**Status: fixed.** Found by the review of bbff0a6, and shown by the audit too.

**How it showed.** Every voter's disk went back to an older image. A learner had the newer writes, and answered two seconds after the
voters. They went on without those writes, and reads missed them.

**Cause.** A survey of everyone gave anyone but a voter three heartbeats. And the learner ignored a history that was behind its own, so
it did not even report the fork until the new history had overtaken the old.

**Fix.** Such a survey waits 10 s for each learner that has a directory on record, and under `--strict-recovery` without end. To wait for ever
by default would break promise 5 for a learner that is merely dead. A learner now halts the cluster as soon as it is taught a history that
conflicts with a commit that it knows of.

**Cost.** After a blackout, a dead learner holds up the cluster for 10 s. A rack's outage with witnesses does not wait.

**Test.** Scripts `members/a_slow_learner_is_waited_for`, `a_dead_learner_holds_up_a_blackout_for_ten_seconds` and
`strict_recovery_waits_for_a_learner_without_end`. The unit test `a_lesson_that_has_replaced_a_known_commit_halts_the_learner`. Planted bugs
`learners-are-passed-over` and `a-learner-hides-a-fork`.
