# H642: two members that kept failing passed the leadership to each other

**Status: fixed.** A test of outages on real processes found it. Unruly seed 4400035091 had shown a part of it.

**How it showed.** In racks of three, one and one, under `--survive-power-loss-of all`, the two outsiders crashed in turn. Each died before its first entry had aged, so no write was taken for as long as that lasted.

**Cause.** Outsiders campaign first, and are preferred in a transfer. Nothing remembered that they had just failed, and what a leader had learnt of that went with it.

**Fix.** Each node notes who has led, or lost a connection, during its present wait for a commit. If the rest are a majority, those are *failing*. Once a leader has committed nothing, they get no pre-votes
for four election timeouts. A transfer prefers others, and a leader whose commit is overdue leaves them out without another trial. On real processes the longest pause was then 10 s, with a window of 5 s.

**Cost.** If only a failing member can win, the election is up to 4 s later. A trio may be named where four would soon have done, and is kept for W and 5 s.

**Tests.** [`two_that_keep_failing_do_not_keep_the_leadership`](../../crates/sim/scripts/away/two_that_keep_failing_do_not_keep_the_leadership), and the planted bug `failing-voters-are-trusted`.
