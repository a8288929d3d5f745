# H25: a paused neighbour slowed every recovery

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A node was paused while it held the lock of the machine's budget. Another, with 1.4 GB of keys, then took
over 40 s to restart, in place of 3 s.

**Cause.** Each draw on the budget, of 1 MiB at most, tried the lock for 25 ms (`Ledger::with`, in `host/budget/ledger.rs`).

**Fix.** A node remembers that it waited in vain, and then tries only once for each draw, until it finds the lock free.

**Cost.** None. As before, each job keeps to the rate by itself while the lock is stuck, so together they may exceed it.

**Test.** `a_paused_process_is_waited_for_only_once` in `crates/server/src/host/budget/tests.rs`.
