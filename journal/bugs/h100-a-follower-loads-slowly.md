# H100: a follower loads its state slowly if the clients use most of the budget

**Status: open.** This is what is left of [H71](h71-a-replay-never-caught-up.md). The audit's `storm-laggards` showed it to a tester of the core, and does so in about half of its runs on a busy machine.

**How it shows.** With `--recovery-budget 4MB`, a member that has restarted lacks nothing and votes, but is not ready 60 s later. Its watches time out. The others take writes, and nothing is lost.

**Cause.** Most likely it is still replaying its log, with what the clients leave of the budget. The audit does not record that, but the test shows it.

**Lead,** not tried. A replay could be given a fixed share of the budget, ahead of the clients. A larger budget avoids it.

**Test,** expected to fail: [`h100_a_follower_loads_slowly_on_a_used_budget.py`](../../bug-tests/open/h100_a_follower_loads_slowly_on_a_used_budget.py).
