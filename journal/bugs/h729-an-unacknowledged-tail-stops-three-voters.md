# H729: an unacknowledged tail stops three or four voters

**Status: open.** Found by a check of clients' records against every promise. Release 0.2 has it.

**How it shows.** One of three voters is away for a second. The other two lose power and drop that second, all but the leader's metadata.
All report a loss, although nothing was acknowledged. Five voters resume.

**For an operator.** With three or four voters, a loss that is none is reported if a majority loses power just after the others were cut off.
What helps: `caulk recover`, or five voters.

**Cause.** By reading: the metadata names entries that nobody has, and the voter that kept its power cannot deny that the other two
committed them.

**Lead.** Two of three commit only what has aged, and a follower's disk that is whole would still have that.

**Why that was not built.** Five voters may believe such logs because a trio's entry ages only once the metadata names it, so that a misplaced write shows. Smaller clusters count
from the entry's own sync, and their followers do not know when they are a bare majority. The same rule would there turn a write that both disks misplaced from a reported
loss into a silent one. To count from the metadata always would add up to a second to every write while one of three is down.

**Test,** expected to fail:
[`h729_an_unacknowledged_tail_stops_three_voters.py`](../../bug-tests/open/h729_an_unacknowledged_tail_stops_three_voters.py).
