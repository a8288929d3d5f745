# H532: a clean shutdown just after two voters died reports a loss

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** A rack of two loses power, and three voters go on with the keepers. One is shut down 4 s later, and the rest 3 s after that. All
seven boot on untouched disks. A loss is reported.

**Cause.** The first to stop still has a roster that the other two have dropped. Their records then deny every quorum of four, so the survey sees no
blackout, and only in a blackout does it heed a clean stop on keepers (`health/survey.rs`).

**Fix.** A keeper vouches for its runs that stopped cleanly ([H411](h411-a-voter-dies-just-before-a-clean-shutdown.md)).

**Cost.** None. At least one keeper must have been stopped, and not killed.

**Tests.** [`h532_a_clean_shutdown_just_after_two_voters_died`](../../bug-tests/fixed/h532_a_clean_shutdown_just_after_two_voters_died.py).
