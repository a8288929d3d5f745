# W2717: `fleet recover` gives advice that no fleet can follow

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** Most of a cluster's machines are gone for good. `fleet recover --without` finds no plan, and asks for `--endpoints` and blank nodes, which no command of a fleet takes.
The runbook's steps for a dead machine said to recover first, so they went in a circle.

**What helps.** Retire the machines, plan, hand out the lock, and then recover, as [the runbook](../../docs/operating/fleet-runbook.md#a-dead-machine) now says.

**Cause,** by reading. `stand_ins` in `fleet/recover.rs` needs retired machines, and `recover` passes on the advice for a single cluster.

**Lead.** Give the order that works in the refusal.

**Test,** expected to fail: [`w2717_fleet_recover_gives_advice_that_no_fleet_can_follow`](../../bug-tests/open/w2717_fleet_recover_gives_advice_that_no_fleet_can_follow.py).
