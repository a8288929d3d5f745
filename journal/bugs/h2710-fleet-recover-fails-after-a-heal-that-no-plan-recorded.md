# H2710: `fleet recover` fails after a heal that no plan recorded

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it shows.** One of three voters is healed, and the other two die for good before anybody plans. The former spare has every write. After retiring the dead, planning and handing out the lock,
`fleet recover` says "4 members must answer, not 3". Planning again changes nothing. With five voters it showed once, with only the former spare left.

**What helps.** Plan soon after each heal. Afterwards, keep the former spare's disk.

**Cause,** traced in part. `PlanArgs::run` in `cli/src/fleet/plan.rs` records heals only on a leader's word, so the lock keeps the removed voter. It then counts twice: in the newcomers' `--initial-cluster`
(`Lock::flags`), and among the silent endpoints (`recover` in `fleet/recover.rs`).

**Lead.** Let a plan record a committed heal on a follower's word.

**Tried.** Mending only the first count gave a second refusal.

**Test,** expected to fail: [`h2710_fleet_recover_fails_after_a_heal_that_no_plan_recorded`](../../bug-tests/open/h2710_fleet_recover_fails_after_a_heal_that_no_plan_recorded.py).
