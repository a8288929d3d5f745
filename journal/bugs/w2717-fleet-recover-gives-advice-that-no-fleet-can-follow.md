# W2717: `fleet recover` gives advice that no fleet can follow

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** Most of a cluster's machines are gone for good. `fleet recover --without` finds no plan, and asks for `--endpoints` and blank nodes, which no command of a fleet takes.
The runbook's steps for a dead machine said to recover first, so they went in a circle.

**Cause.** `stand_ins` in `fleet/recover.rs` needs retired machines, and `recover` passes on the advice for a single cluster.

**Fix.** When too few members answer, `fleet recover` gives the order that works: retire, plan, hand out the lock, and review again.

**Cost.** None.

**Test.** [`w2717_fleet_recover_gives_advice_that_no_fleet_can_follow`](../../bug-tests/fixed/w2717_fleet_recover_gives_advice_that_no_fleet_can_follow.py).
