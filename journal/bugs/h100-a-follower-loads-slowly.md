# H100: a follower loaded its state slowly if the clients used most of the budget

**Status: fixed.** This was left of [H71](h71-a-replay-never-caught-up.md). The audit's `storm-laggards` showed it to a test of the core.

**How it showed.** With `--recovery-budget 4MB`, a member that had restarted lacked nothing and voted, but was not ready 60 s later. Its watches timed out. The others took writes, and nothing was lost.

**Cause.** It kept pace with the log, but gained ground only with what the clients left of the budget. With a budget of 8 MB/s and 6 MB/s of writes, `/status` showed it gaining 1.5 MB/s.
Nor did it keep pace while a job waited for the budget, and one such job took over 20 s.

**The first fix** let it read two MiB ahead of the budget for each that was committed. That starved the log after a rack outage, and is gone.

**Fix.** It keeps new entries in memory, so that loading is a fixed amount of work. And where its reads show that the disk can do far more than the budget, it gets back what the clients took
([the decision](../a-follower-returns.md)).

**Cost.** Up to 96 MiB of memory while it loads. On a disk that is really full, it gets only what the clients leave. A budget that other nodes use up, or that is too small for the log, still takes its time.

**Tests.** The script [`a_loading_follower_reads_only_the_log_from_before`](../../crates/sim/scripts/catching_up/a_loading_follower_reads_only_the_log_from_before), and
`a_loading_on_a_disk_that_can_do_more_has_the_whole_budget_and_no_more` in `crates/server/src/host/budget/schedule.rs`. The program that first showed it depended on timing, and is gone.
