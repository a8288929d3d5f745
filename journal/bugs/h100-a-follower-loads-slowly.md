# H100: a follower loaded its state slowly if the clients used most of the budget

**Status: fixed.** This was left of [H71](h71-a-replay-never-caught-up.md). The audit's `storm-laggards` showed it to a tester of the core.

**How it showed.** With `--recovery-budget 4MB`, a member that had restarted lacked nothing and voted, but was not ready 60 s later. Its watches timed out. The others took writes, and nothing was lost.

**Cause.** It kept pace with the log, but gained ground only with what the clients left of the budget. With a budget of 8 MB/s and 6 MB/s of writes, `/status` showed it gaining 1.5 MB/s.
Nor did it keep pace while a job waited for the budget, and one such job took over 20 s.

**Fix.** For each MiB that is committed meanwhile, it reads two as the clients' work, which never waits: one to keep pace, and one for what the clients took of the budget. That goes for its checkpoint too.
A job that waits for the budget begins at 2 MiB, and grows to 32 only while the log grows less.

In four runs of that case, with 64 MB to replay, it had loaded after 10 to 13 s. In one run before, it had not after 46 s. A budget that other nodes use up, or that is too small for the log, still takes its time.

**Cost.** A follower that is loading reads up to twice its cluster's rate of writes ahead of the budget, where it read that once. Repairs on the same machine get that much less, down to their quarter. The effect on a
rack's recovery was not measured.

**Test.** `clients_that_use_the_budget_do_not_slow_the_loading` in `crates/node/src/service/head_start.rs`. The program that first showed it depended on timing, and is gone.
