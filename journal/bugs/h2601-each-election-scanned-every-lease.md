# H2601: each election in a replay scanned every lease

**Status: fixed.** A test of old clusters found it.

**How it showed.** A cluster with a million long leases had 2,000 changes of leader, and was restarted. It took no write for 59 s.

**Cause.** A change of leader restarts the leases that were renewed since the last one. To find those it read all of them, which took 30 ms even if there was none.

**Fix.** The state keeps a set of those leases. It is derived, so no format changes.

**Cost.** About ten bytes of memory for each such lease. The first change of leader after a million renewals still restarts them all in one step.

**Test.** `h2601_just_the_fresh_leases_are_listed`.
