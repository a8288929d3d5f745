# H85: a stalled reader of standard error hung the node

**Status: fixed.** Found by a test of the core.

**How it showed.** The pipe on each node's standard error was full, and nobody read it. The leader was killed. Each survivor blocked in its first line, so there was no write
for 45 s, and no answer from `/livez` or `/status`.

**Cause.** A line was written by whichever thread logged it. The standby thread then blocked too, as it logged the stall.

**Fix.** A thread of its own writes the lines. Their author waits for it at most 10 ms, and not at all while it is behind. Beyond 1 MiB, lines are left out, and a later one says how many.
A node that stops waits at most 1 s for its last lines, and one that panics at most 1 s for the report. A test found that one which
failed at its start still blocked, in printing its error. It now exits 1 s later, with the same status.

**Cost.** One more thread. Lines that wait for a slow reader are lost if the node is killed.

**Tests.** `a_reader_that_stalls_holds_up_nobody_and_gets_the_first_lines_when_it_goes_on` in `logging.rs`, and
`a_start_that_fails_ends_although_standard_error_is_full`.
