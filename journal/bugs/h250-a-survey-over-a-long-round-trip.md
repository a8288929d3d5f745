# H250: a survey never ended over a long round trip

**Status: fixed.** Found in a trace of [H26](h26-trimmed-faster-than-fetched.md)'s script.

**How it showed.** A member whose round trip took 3 s or more lost power, and then waited for its peers for ever, although they all answered.

**Cause.** An answer counts only in the round that asked for it, and a round is renewed after three election timeouts. So every answer came too late.

**Fix.** If a round runs out, and some peer has answered only earlier ones during it, the next lasts twice as long, up to eight times. A peer that is silent lengthens nothing. Which answers count is as before.

**Cost.** Such a survey notices later that a peer has gone away since it answered. A round trip of over 24 election timeouts still ends none.

**Test.** Script `regressions/a_survey_over_a_long_round_trip`. Planted bug `rounds-never-lengthen`.
