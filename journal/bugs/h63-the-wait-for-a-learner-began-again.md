# H63: the wait for a dead learner began again in every round

**Status: fixed.** Found by a test of the core.

**How it showed.** A learner was dead, and one voter's messages took 400 ms. After a blackout all five voters came back whole, and waited for the
learner for ever.

**Cause.** The 10 s for a learner began again whenever a voter was missing from the answers for three heartbeats. A survey
forgets its answers every 3 s.

**Fix.** They begin again only if the voters' answers have not been enough for two whole rounds.

**Cost.** A voter that is away for under 6 s no longer gives the learner more time.

**Test.** Script `members/a_far_voter_does_not_renew_the_wait_for_a_learner`.
