# S73: calls piled up before they were charged

**Status: fixed.** Found by a test of earlier fixes, in an attack on that of [S70](s70-a-burst-of-calls-deposed-the-leader.md).

**How it showed.** One address with no user sent 2,000 small calls at once on each of 150 connections. The node grew by 1.2 to 1.6 GB, and with 400 connections by 3.8.

**Cause.** A call is charged to its source when its task first runs. A source's tasks run in order, so all its connections began their calls before any of those ran. S70's
limit is on the calls of one turn, and not on the backlog.

**Fix.** While 1,024 of a source's calls have yet to run, none of its connections is read. The rest stays with the kernel.

**Cost.** Such a source's pings and cancellations wait as well, until those calls have had their first run.

**Test.** `a_source_is_not_read_while_many_of_its_calls_have_yet_to_run` in `api/deadlines.rs`.
