# H2734: writes that read old revisions starve old lists

**Status: open.** A test of crowds of clients found it, at 5d6fa5e9. 0.3 has it too. No fix has been tried.

**How it shows.** Each read of the disk takes 1 ms. Four callers send transactions that count 50 keys at an old revision and put a key. Another address's first page of 20 keys, at an old revision, times out after 13 s.
If the transactions lack their put, it takes 0.2 s. Narrow reads are not starved.

**What helps.** Read old revisions outside writes.

**Cause,** by reading. In `service/views.rs`, `allowance` makes a second try wait until no job has a large allowance, and every write's first try has one. `Service::step` runs the leader before `serve_reads`,
so a write always starts the next job.

**Lead.** Give first tries only the small allowance while a second try waits.

**Test,** expected to fail: [`h2734_writes_that_read_old_revisions_starve_old_lists`](../../bug-tests/open/h2734_writes_that_read_old_revisions_starve_old_lists.py).
