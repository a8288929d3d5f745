# H537: a voter that missed the keepers' restarts cannot rejoin two healthy ones

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** n5 is switched off, and the keepers are restarted one at a time, as in an upgrade. Later the rack of n1 and n2 fails, and n5 is
switched on. n5 waits for n1 and n2 without end, although n3 and n4 never lost power.

**Cause.** n5's rosters name the keepers' old runs. `Denials::deny_keepers` rules out that n1, n2 and n5 acted with keepers only if a keeper answers
in one of those runs.

**Fix.** A keeper vouches for its runs that stopped cleanly ([H411](h411-a-voter-dies-just-before-a-clean-shutdown.md)).

**Cost.** None. At least one keeper must have been stopped, and not killed.

**Tests.** [`h537_a_voter_that_missed_the_keepers_restarts`](../../bug-tests/fixed/h537_a_voter_that_missed_the_keepers_restarts.py).
