# W1720: a false page after a move

**Status: fixed.** Found in an operator's trial of a fleet.

**How it showed.** After the steps for retiring a machine, the critical `CaulkTakesNoWrites` fired for two clusters that took writes.

**Cause.** Only a leader reports `caulk_takes_writes`, and the steps never rendered Prometheus's targets again. So once a newcomer led, every scraped member reported 0.

**Fix.** The steps render the targets. And if no scraped member leads while one knows of a leader, the rule goes by the followers: it pages only if their requests
fail and their commit index stands still. `CaulkLeaderNotScraped` warns of that state.

**Cost.** A leader that is neither scraped nor able to commit causes no page until a request fails on a scraped member. The dashboard still counts a cluster
with an unscraped leader as stopped.

**Test.** "a leader that is no target pages no one, unless its followers' requests fail", in `deploy/alerts-test.yml`.
