# H105: a survey that could get no verdict made a member wait for the state again

**Status: fixed.** Found by a test of the fix of [H94](h94-a-moment-without-peers.md), of which this was left.

**How it showed.** Of three members one was dead, and one was voting before it had the state. The third restarted. The two then took no write for up to 146 s, until 200 MB had been fetched.
Five members did the same under `--strict-recovery`.

**Cause.** A repair that stalls begins a survey, and a node did not serve without its state while it had one. A survey ends only with a verdict, and one witness of three is too few for that.
Also, with no peer in reach the node had given up its checkpoint, for lack of the log after it. It went on counting as stalled while that log arrived.

**Fix.** A proven node needs no verdict. Once its repair is getting on again it serves, as it would have without the stall, and that ends the survey. One that is unproven, or reports a loss, waits as before.
And a proven node that is only behind does not count as stalled until nothing has arrived for 5 s. At first it took its checkpoint up again instead, but on real nodes that helped in only one run of three.

**Cost.** Such a node surveys up to 5 s later than it did.

**Tests.** Script `catching_up/a_survey_that_cannot_end_does_not_undo_a_vote`, and
`a_node_that_is_only_behind_is_not_stalled_while_what_it_skipped_arrives`.
