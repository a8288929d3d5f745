# H661: every linearizable read of a lone member took 50 ms

**Status: fixed.** Found by a test of plain use.

**How it showed.** One client got 20 reads a second from a cluster of one. Renewals, and transactions that wrote nothing, waited in the same
way.

**Cause.** `Proposer::step` releases replies first, and asks for a confirmation of the leadership afterwards. The peers' answers cause the
next step, and a lone voter has no peers.

**Fix.** A step that leaves a confirmed reply behind asks for another step at once.

**Cost.** None.

**Tests.** Script `calls/a_lone_member_reads_at_once`.
