# H537: a voter that missed the keepers' restarts cannot rejoin two healthy ones

**Status: open.** A test of outages on real processes found it.

**How it shows.** n5 is switched off, and the keepers are restarted one at a time, as in an upgrade. Later the rack of n1 and n2 fails, and n5 is
switched on. n5 waits for n1 and n2 without end, although n3 and n4 never lost power.

**Cause.** n5's rosters name the keepers' old runs. `Denials::deny_keepers` rules out that n1, n2 and n5 acted with keepers only if a keeper answers
in one of those runs.

**Lead.** Use the witnesses' proof that the cluster went on committing long after those runs had ended.

**Test,** expected to fail: [`h537_a_voter_that_missed_the_keepers_restarts`](../../bug-tests/open/h537_a_voter_that_missed_the_keepers_restarts.py).
