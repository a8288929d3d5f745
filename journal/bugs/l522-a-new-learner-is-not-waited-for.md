# L522: a new learner with the last copy is not waited for

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** The voters' disks go back by more than the window, to before a learner first started. It has the last copy of a write, and boots 6 s
after them. By then they answer reads without the write.

**Cause.** `silent_learners` (`health/answers.rs`) takes a learner with no directory on record to hold nothing.

**Fix.** While no voter is a witness, every listed learner gets its 10 s. Strict recovery waits without end only for those on record.

**Cost.** A learner that was added and never started delays the end of a blackout by 10 s.

**Tests.** [`l522_a_new_learner_is_not_waited_for`](../../bug-tests/fixed/l522_a_new_learner_is_not_waited_for.py).
