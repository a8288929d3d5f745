# H2710: `fleet recover` fails after a heal that no plan recorded

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** One of three voters is healed, and the other two die for good before anybody plans. The former spare has every write. After retiring the dead, planning and handing out the lock,
`fleet recover` says "4 members must answer, not 3". Planning again changes nothing. With five voters it showed once, with only the former spare left.

**Cause.** `PlanArgs::run` in `cli/src/fleet/plan.rs` records heals only on a leader's word, so the lock keeps the removed voter. It then counts twice: in the newcomers' `--initial-cluster`
(`Lock::flags`), and among the silent endpoints (`recover` in `fleet/recover.rs`).

**Fix.** A change of voters that has ended in any log is never undone, so `plan` and `apply` now record a heal on a follower's word. But a follower may be older than the lock, and list a former member
whose ports the new spare has. That looks like a heal in the other direction, and would drop a real voter. So the spare must answer with a log in its own directory, or both it and whoever is dropped must be
retired as dead. A move that has ended is recorded likewise, if the cluster has no leader.

A first fix asked only that whoever is dropped be retired. A test of it showed that a stale follower then made a blank spare a voter in the lock, in the place of a dead one that the cluster still had.

**What is left.** That can still happen if the spare on those ports is retired as dead too, and only the stale follower answers. The cluster then has a dead member that the lock lacks, which must be removed by hand.

**Tried.** Mending only the first count gave a second refusal.

**Test.** [`h2710_fleet_recover_fails_after_a_heal_that_no_plan_recorded`](../../bug-tests/fixed/h2710_fleet_recover_fails_after_a_heal_that_no_plan_recorded.py).
