# H3136: after a kill, a start overlooked the first entries after a jump

**Status: fixed.** A test of the fixes to returning members found it on real processes, in 3 of 3 runs.

**How it showed.** A member jumped ahead, acknowledged an entry, and was killed. At its start it called that entry damaged or missing, although `caulk inspect` found it whole. With a leader it fetched the entry again.
Once two members had both overlooked it, and three running members of five waited for the other two. Nothing was lost.

**Cause.** The metadata that a jump saves lists no entry after it. A quick start searched from the last listed entry, and gave up each segment after one I/O unit of blank space. The new entries lay behind the space that was skipped.

**Fix.** It also searches from the end of the saved history, which is where the jump landed.

**Cost.** One more I/O unit is read at such a start.

**Test.** Script `catching_up/a_start_finds_the_first_entries_after_a_jump`. The run on real processes then passed twice.
