# H26: a member never catches up if the log is trimmed faster than it fetches

**Status: open.**

**How it shows.** In a harsh seed of the simulator, a slow member began again from a newer checkpoint for as long as the load
lasted. The other four took writes.

**Cause.** Its peers keep at most `--pin-bytes` of trimmed log for it: 1 GiB by default, and 8 KiB in that seed.

**Lead.** The leader could slow its clients before a pin lapses. That has not been tried.

**Test,** expected to fail:
[`h26_the_log_is_trimmed_faster_than_a_member_fetches`](../../crates/sim/open-bugs/h26_the_log_is_trimmed_faster_than_a_member_fetches).
