# H25: a paused neighbour slows every recovery

**Status: open.**

**How it shows.** A node is paused while it holds the lock of the machine's budget. Another, with 1.4 GB of keys, then takes
over 40 s to restart, in place of 3 s.

**Cause.** Each draw on the budget, of 1 MiB at most, tries the lock for 25 ms (`with_schedule`, in `host/budget.rs`).

**What was tried.** Remember that the lock was stuck. A trial of that made the reproduction pass. It was not tested further, or
kept.

**Test,** expected to fail:
[`h25_a_paused_neighbour_slows_every_recovery.py`](../../bug-tests/open/h25_a_paused_neighbour_slows_every_recovery.py).
