# H252: on a small budget, each start replayed more than the last

**Status: fixed.** Found by the audit's `storm-laggards`, which broke P6 in four runs of four.

**How it showed.** With `--recovery-budget 4MB`, members that restarted every minute or so had 66, 170 and then 220 MB to replay, for a state of 6 MB whose checkpoints were due every 14 MB. The last took over 60 s.
It looked like [H100](h100-a-follower-loads-slowly.md), but the loading had 3.7 MB/s, which is nearly the whole budget, on a machine that was twice overloaded.

**Cause.** Beside a loading, checkpoints get 12% of the budget. Each took 25 s, and was old by the time it was whole. No index is begun while a checkpoint is owed.

In one run a repair got 0.6 MB/s beside a loading that got 2.4, and that had to wait for it. Only the loading was given back what the clients had taken.

**Fix.** A checkpoint has a repair's priority once it lies over two intervals past the last, and stands for eight times its size in log. What a loading earns back goes to more urgent work first.

**Cost.** Such checkpoints take from loading and repair. With the default settings that begins at 1.2 GB of log after the last one.

**Tests.** Script `catching_up/checkpoints_that_fall_behind_are_hurried`, and `a_repair_has_a_refund_before_the_loading_that_earned_it` in `crates/server/src/host/budget/schedule.rs`.
With these alone the audit still broke in three runs of three, for [H253](h253-a-follower-chased-its-leader.md).
