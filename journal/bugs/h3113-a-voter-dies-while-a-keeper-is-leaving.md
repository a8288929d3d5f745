# H3113: nothing was healed if a voter died while a keeper was leaving

**Status: fixed.** Listing what a healer may wait for, for the test of deaths and returns in random order, found it.

**How it showed.** A voter died just as a keeper's removal began. The healer said for ever that "a change of members is under way". By reading, that removal also kept its turn from every other cluster.

**Cause.** A keeper's removal ends only once every voter has answered, and the healer began nothing while one was under way.

**Fix.** A keeper that is leaving holds up no voter's heal, and claims no turn while a voter is silent.

**Cost.** None is known. Each step still names the leader's standing.

**Tests.** [`h3113_a_voter_dies_while_a_keeper_is_leaving`](../../bug-tests/fixed/h3113_a_voter_dies_while_a_keeper_is_leaving.py), and `a_keepers_removal_that_waits_for_a_dead_voter_does_not_hold_up_its_heal`.
