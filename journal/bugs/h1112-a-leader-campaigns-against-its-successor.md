# H1112: a leader campaigns against its successor

**Status: fixed.** A fixed seed of the simulator found it.

**How it showed.** A transfer of the leadership cost two elections, and the old leader won the second.

**Cause.** A reply told it of its successor's term before the request for its vote came. A leader that is deposed by a reply campaigns at
once.

**Fix.** One that is handing over waits like any follower.

**Test.** `a_deposed_leader_campaigns_at_once_unless_it_was_handing_over`, and the planted bug `campaigns-against-its-successor`. Seed 1163
showed it at 9996b66c.
