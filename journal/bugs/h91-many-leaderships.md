# H91: recovery took the square of the number of leaderships

**Status: fixed.** Found by a test of the core, who saw it once.

**How it showed.** An idle cluster changed its leader 26,000 times, all within the retained log. After a blackout it took no write for 63 s, against 8 s after 11,000 changes. Nothing was lost.

**Cause.** A log is described by one range for each leadership. To piece a chain together, and to match holdings against one, each range was looked up among all the others. The plan of `caulk recover` did likewise.

**Fix.** They are looked up by their leader or their offset.

**Cost.** None. The metadata and a survey's answers still grow by about 100 bytes for each leadership, until it is trimmed. The run on real processes takes 25 minutes, and was not repeated.

**Test.** `a_log_of_many_leaderships_is_recovered_in_time` in `tests/survey.rs`.
