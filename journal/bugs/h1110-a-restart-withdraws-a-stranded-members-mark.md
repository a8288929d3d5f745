# H1110: a restart withdraws a stranded member's mark

**Status: fixed.** A test of the fix of [H859](h859-a-later-reset-of-a-caught-disk-needs-a-person.md) found it.

**How it showed.** During a rack's outage, a survivor whose disk was on record was restarted, and reset 5 s later. A loss was reported that
was none.

**Cause.** Each start withdrew the mark, and left a new one only after 10 s.

**Fix.** The mark stays until a leader, a candidate or a majority is heard. Safety does not depend on when it is withdrawn, since the node
sits out until then.

**Test.** `drops/a_caught_disk_that_restarts_without_a_majority_keeps_its_mark`, and the planted bug `a-restart-withdraws-a-mark`.
