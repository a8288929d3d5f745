# H83: a leader's replay waited for the budget

**Status: fixed.** A test saw it once, and it was then staged.

**How it showed.** On a `--recovery-budget` of 12 MB, a node that had just restarted was elected, and took no write for 26 s. Staged with 125 MB of log, that took 13 s.
It grows with the log after the checkpoint, which is usually up to 600 MB, so it could break promise 5. In another run the leader read nothing at all for 4 s,
while a follower on its machine had the whole budget.

A leader does make way for a follower whose state is loaded, and did in these runs. So the wait needs every candidate to have restarted lately.

**Cause.** There were two. A leader loaded its state with the first claim on the budget, but no faster than that allows, which is a quarter of its rate if the neighbours' clients are busy.
And a job kept the priority that it began with. A follower's job reads 32 MiB, and gets as little as 1% of the budget, shared with its like. Once elected, the node still had to finish that.

**Fix.** Every write waits for the leader's state, so loading it counts as the clients' work, which never waits. A job that is under way changes to that at the election, also
while it waits for its turn. The staged case now takes 0.2 s.

**Cost.** A leader that loads its state goes beyond `--recovery-budget`, at the speed of the disk or of one core, and may slow its neighbours' syncs meanwhile. The rack drill was not run again.

**Tests.** [`h83_a_leader_waits_for_the_budget`](../../bug-tests/fixed/h83_a_leader_waits_for_the_budget.py), and `a_job_that_is_raised_while_it_waits_goes_on` in `host/budget/tests.rs`.
[`a_leader_without_its_state_makes_way`](../../crates/sim/scripts/faults/a_leader_without_its_state_makes_way) shows the transfer, which worked before.
