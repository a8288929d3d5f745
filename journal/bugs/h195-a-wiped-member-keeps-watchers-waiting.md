# H195: a wiped member kept watchers waiting until their history was trimmed

**Status: fixed.** It was found by `a_cluster_that_is_half_upgraded_returns_from_outages`, which failed 5 runs of 12 with one build and 1 of 18 with the next, on a busy machine. Release 0.1 has the first wait too.

**How it showed.** Watchers were cancelled as compacted, a few hundred revisions before the oldest that was kept. No write was lost, and the answer was true: the cluster had trimmed that history.

**Cause.** A stream that broke in an outage resumed on the wiped member. That is a learner with no state until its directory is admitted, which takes 2 s. It held the watch for two election
timeouts, as if it were loading, and only then sent it elsewhere. The others took 1,000 writes a second meanwhile, and the test's 4 MiB of log hold about 2,200 revisions of history.
In the four failed runs whose logs we read, the wiped member ended a watch stream with a timeout after about 2 s, some 2,000 to 2,500 revisions past the watchers.
We did not find out which change used up the test's small margin.

Our first guess was that the member served without the older log, and held watches of that. The one traced failure showed no such catch-up. But a script shows that this wait exists too:
such a watch was retried for the whole of `--request-timeout`, while the older log was fetched at the lowest priority.

**Fix.** A learner that is not loaded ends watch streams as unavailable after one heartbeat. A member that serves without older log ends a catch-up's streams as soon as that meets a hole.

**Cost.** Streams that share that catch-up are ended too, even if they need only newer log. They resume. A client that knows only this member retries until it can be served.

**What was not changed.** A wiped member that runs 0.1 still waits. So the test [keeps watches from that one](../findings/changes-to-the-tests.md) until it is ready.

**Tests.** `watches/a_learner_without_a_state_ends_watches` and `watches/a_member_without_the_older_log_ends_watches_of_it`. Each fails without its half of the fix.
