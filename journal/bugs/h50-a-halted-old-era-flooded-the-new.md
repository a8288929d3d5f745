# H50: an old era that had halted flooded the new one

**Status: fixed.** Who found it was not recorded.

**How it showed.** A script in which one member halted by the rule of [L31](l31-an-old-era-without-a-leader-gives-way.md), beside two that served, never ended.
Their messages doubled with each round trip.

**Cause.** The node told all its peers of its halt whenever it heard of the new era, and each node of that era answers any message of the old with that
very news. Before L31 the loop ended when the node had no leader.

**Fix.** It tells them only when it halts, and then by the usual reminders.

**Cost.** None.

**Test.** Script `forced_recovery/an_old_era_that_has_halted_floods_nobody`.
