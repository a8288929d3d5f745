# H533: a clean shutdown while a member is promoted reports a loss

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** Three voters and two keepers are shut down just as a fourth member is being promoted. All boot on untouched disks. A loss is
reported.

**Cause.** `KeptMajorities::beyond` (`health/keepers.rs`) goes through the majorities of both sets of voters, and wants the mark of a clean stop from
each member. The newcomer is still unproven, so it leaves none.

**Fix.** A keeper vouches for its runs that stopped cleanly ([H411](h411-a-voter-dies-just-before-a-clean-shutdown.md)).

**Cost.** None. At least one keeper must have been stopped, and not killed.

**Tests.** [`h533_a_clean_shutdown_during_a_promotion`](../../bug-tests/fixed/h533_a_clean_shutdown_during_a_promotion.py).
