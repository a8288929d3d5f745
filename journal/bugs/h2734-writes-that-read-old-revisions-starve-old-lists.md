# H2734: writes that read old revisions starved old lists

**Status: fixed.** A test of crowds of clients found it, at 5d6fa5e9. 0.3 has it too.

**How it showed.** Each read of the disk takes 1 ms. Four callers send transactions that count 50 keys at an old revision and put a key. Another address's first page of 20 keys, at an old revision, timed out after 13 s.

**Cause.** A view's second try waits until no job has a large allowance, and every write's first try had one. The leader runs before the reads in each step, so a write always started the next job.

**Fix.** Whoever is turned away gets a place in a line, and what it waits for is kept for it: a job, the one job for wide ranges, or the pool. [The decision](../idle-and-costly-callers.md) has the options. That page now takes 0.7 s.

**Cost.** While a second try waits, first tries get only 4 MiB. A write that does not come back for its turn leaves one job unused for a heartbeat's interval.

**Tests.** `what_one_waits_for_is_kept_for_it_and_the_rest_is_not`, and [`h2734_writes_that_read_old_revisions_starve_old_lists`](../../bug-tests/fixed/h2734_writes_that_read_old_revisions_starve_old_lists.py).
