# H423: a slow sync aborted the leader

**Status: fixed.** Found by a test under stress.

**How it showed.** Two followers went silent with over 8 MiB uncommitted, and the leader's disk turned slow. It aborted on an assertion.

**Cause.** Making room for a batch syncs between its draft and its proposal. That sync lowered the limit on the backlog, which the proposal asserted.

**Fix.** Flow control is asked before the draft, and is not asserted. After making room, the node checks that it still leads.

**Cost.** The backlog may pass its limit by one more batch.

**Test.** `a_batch_is_taken_though_the_backlog_has_come_to_its_limit_since_the_draft`, in `consensus`.
