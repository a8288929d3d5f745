# H533: a clean shutdown while a member is promoted reports a loss

**Status: open.** A test of outages on real processes found it.

**How it shows.** Three voters and two keepers are shut down just as a fourth member is being promoted. All boot on untouched disks. A loss is
reported.

**Cause.** `KeptMajorities::beyond` (`health/keepers.rs`) goes through the majorities of both sets of voters, and wants the mark of a clean stop from
each member. The newcomer is still unproven, so it leaves none.

**Lead.** The new voters cannot have acted without the Switch entry, and every old voter's mark shows that none wrote it.

**Test,** expected to fail: [`h533_a_clean_shutdown_during_a_promotion`](../../bug-tests/open/h533_a_clean_shutdown_during_a_promotion.py).
