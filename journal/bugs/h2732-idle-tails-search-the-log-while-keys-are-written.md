# H2732: idle Tails searched the log while keys were written

**Status: fixed.** A test of clients and their libraries found it, at 5d6fa5e9. 0.3 has it too.

**How it showed.** Beside 1,000 puts a second, 1,000 idle Tails made 7,700 disk reads a second. With values of 1 MB they read 550 MB a second, and 346 ended as "request timed out".
With the log in memory, 6,000 filled the node's thread, and from 9,000 they were ended.

**Cause.** A disk job checked `after` for every empty page, by bisecting the log. Each job that ended then had every waiting read tried again, which is quadratic.

**Fix.** A node remembers the receipts that it has given to Tails. Tails that wait are kept apart, and those that one record wakes share one page. A read that needs a job stands in a line, and a job that ends wakes one.
[The decision](../idle-and-costly-callers.md) has the options.

**Cost.** Up to 65,536 receipts, which take about 3 MB. A Tail that comes from another member is still checked once on the disk.

**Tests.** The script `idle_tails_read_nothing_and_share_the_page_that_wakes_them`, and `a_job_that_ends_wakes_one_read_and_no_line_is_passed_over`. On real processes, 12,000 Tails took a fifth of a core, and none ended.
