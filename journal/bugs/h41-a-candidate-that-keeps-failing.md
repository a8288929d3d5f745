# H41: a candidate that kept failing put off every other election

**Status: fixed.**

**How it showed.** In `--climate unruly`, a member whose disk and power failed five times a second raised the term 23 times in 10 s, and
no write was taken.

**Cause.** A node campaigns soon after it starts, and one that has voted waits a whole election timeout. So the failing node was always
first, and died before it had committed anything.

**Fix.** A node that starts and finds that it voted for itself, in a term of which it knows no commit, does not campaign for two
election timeouts. It still votes.

**Cost.** If only that node can win, the election is up to 2 s later.

**Test.** Script `away/a_candidate_that_keeps_failing_lets_the_others_go_first`.
