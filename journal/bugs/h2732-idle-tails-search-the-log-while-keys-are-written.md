# H2732: idle Tails search the log while keys are written

**Status: open.** A test of clients and their libraries found it, at 5d6fa5e9. 0.3 has it too. No fix has been tried.

**How it shows.** Beside 1,000 puts a second, 1,000 idle Tails made 7,700 disk reads a second. With values of 1 MB they read 550 MB a second, and 346 ended as "request timed out".
With the log in memory, 6,000 fill the node's thread, and from 9,000 they are ended.

**What helps.** Keep to a few hundred Tails on a member.

**Cause,** by reading. In `calls/reads.rs`, `serve` checks `after` by a disk job for every empty page. No landmark is near, so it bisects the log. `finish_read` then retries every blocked Tail, which is quadratic.

**Lead.** Remember the receipts that empty pages gave out, and wake only as many calls as there are free jobs.

**Test,** expected to fail: [`h2732_idle_tails_search_the_log_while_keys_are_written`](../../bug-tests/open/h2732_idle_tails_search_the_log_while_keys_are_written.py).
