# H963: no survey ends over a very long round trip

**Status: open.** The fix of [H250](h250-a-survey-over-a-long-round-trip.md) leaves it, as its author noted.

**How it shows.** A member that lost power never recovers if its round trip takes over 24 election timeouts.

**For an operator.** No member recovers over a round trip of 24 election timeouts.
What helps: A longer `--election-timeout`.

**Cause.** A survey's rounds grow only to that length, and an answer counts only in the round that asked for it.

**What was tried.** With sixteen doublings in place of three, the test passes. But that would cure only the simulator. A real link gives up a handshake, or bytes that
are not acknowledged, after 3 s (`TIMEOUT` in `server/src/peer/mod.rs`). So, by reading, such a member never connects at all, and to wait longer would delay the notice of every dead link.

**Why it is left.** Without a bound, a survey would go by answers of any age, from peers that have long gone. And a leader could not keep its place with a majority that far away.

**Test,** expected to fail: [`h963_no_survey_ends_over_a_very_long_round_trip`](../../crates/sim/open-bugs/h963_no_survey_ends_over_a_very_long_round_trip).
