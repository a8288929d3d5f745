# W74: `caulk inspect` called a healthy learner's files damaged

**Status: fixed.** A test of the promises found it.

**How it showed.** A learner had caught up with a log that had been trimmed, and was stopped. `caulk inspect` failed, and said that unexpected bytes lay in its log.

**Cause.** It looked for the log's end from `synced_to`. A learner's never moves, so nothing followed it, and the whole log lay beyond the end.

**Fix.** It looks from the trim point, if that is later. That costs nothing.

**Test.** `a_learners_trimmed_log_is_whole_although_it_does_not_follow_synced_to`.
