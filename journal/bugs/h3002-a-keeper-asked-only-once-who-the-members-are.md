# H3002: a keeper asked only once who the members are

**Status: fixed.** Harsh seeds 4400086022 and 4400206002 found it at 7942c920, with `--keepers always`.

**How it showed.** A keeper had missed a voter's addition, and there was no leader. It ignored that voter, which waited for it without end. In the seeds the others waited for that voter, so the cluster neither took writes nor reported a loss.

**Cause.** The keeper asked a peer for newer members only when a connection came up. If the peer had yet to open its disk, that question brought no news. The seeds had no news of connections at all.

**Fix.** While it has no leader, it also asks each voter that surveys it.

**Cost.** One small message with each answer to a survey.

**Test.** The script `keepers/a_keeper_asks_again_who_the_members_are`, and the planted bug `a-keeper-asks-only-once`.
