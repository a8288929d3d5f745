# W569: a leader whose clock is ahead trims history

**Status: open.** Found by a test with wrong clocks.

**How it shows.** A member whose clock is ahead trims, as soon as it leads, history that `--retain-time` should
keep.

**Cause.** `age` in `service/trimming.rs` takes one leader's wall clock from another's.

**Lead.** Age the log by the lease clock, which every entry carries.

**Test,** expected to fail: [`w569_a_leader_whose_clock_is_ahead_trims_history.py`](../../bug-tests/open/w569_a_leader_whose_clock_is_ahead_trims_history.py).
