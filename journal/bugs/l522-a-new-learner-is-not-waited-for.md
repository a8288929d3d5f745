# L522: a new learner with the last copy is not waited for

**Status: open.** A test of outages on real processes found it.

**How it shows.** The voters' disks go back by more than the window, to before a learner first started. It has the last copy of a write, and boots 6 s
after them. By then they answer reads without the write.

**Cause.** `silent_learners` (`health/answers.rs`) takes a learner with no directory on record to hold nothing.

**Lead.** Wait for every learner.

**Test,** expected to fail: [`l522_a_new_learner_is_not_waited_for`](../../bug-tests/open/l522_a_new_learner_is_not_waited_for.py).
