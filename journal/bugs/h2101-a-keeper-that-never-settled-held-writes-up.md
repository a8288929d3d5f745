# H2101: a power-safe keeper that never settled held writes up without end

**Status: fixed.** A reading of the code found it, before any release had backstops.

**How it showed.** The only power-safe keeper crashed half a second after each start. Writes paused for 1.6 s of every 2.3 s, for as long as that went on. A disk that took 1.5 s for a sync did much the same.

**Cause.** Commits wait for a keeper from its appointment on. But only the failures of a settled backstop were counted, so one that failed sooner was never left out.

**Fix.** A failure counts while the duty is changing too, once for each such spell.

**Cost.** A keeper that fails twice so early is left out for 30 s, like any other.

**Test.** Script `backstops/one_that_fails_before_it_is_settled_is_left_out_too`.
