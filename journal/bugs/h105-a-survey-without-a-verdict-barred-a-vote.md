# H105: a survey that could get no verdict made a member wait for the state again

**Status: fixed.** Found by a tester of the fix of [H94](h94-a-moment-without-peers.md), of which this was left.

**How it showed.** Of three members one was dead, and one was voting before it had the state. The third restarted. The two then took no write for up to 146 s, until 200 MB had been fetched.
Five members did the same under `--strict-recovery`.

**Cause.** A repair that stalls begins a survey, and a node did not serve without its state while it had one. A survey ends only with a verdict, and one witness of three is too few for that.

**Fix.** A proven node needs no verdict. Once its repair is getting on again it serves, as it would have without the stall, and that ends the survey. One that is unproven, or reports a loss, waits as before.

**Cost.** None.

**Test.** Script `catching_up/a_survey_that_cannot_end_does_not_undo_a_vote`.
