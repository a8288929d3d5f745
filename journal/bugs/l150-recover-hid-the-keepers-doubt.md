# L150: `caulk recover` did not say that writes made with keepers may be gone

**Status: fixed.** The audit's `loss-with-keepers-forgets` found it, before any release had keepers.

**How it showed.** Three voters ran on two keepers, and all five machines dropped their last second. The cluster rightly reported a possible loss. But the plan of `recover` had no
"Maybe lost", and gave up 753 acknowledged writes. `may_give_up_writes` would have been false, and `fleet recover` would have said "would give up nothing".

**Cause.** A plan named only the voters and learners that are absent or cannot bound their logs. Here every voter answers, with a whole log.

**Fix.** If a cluster has keepers, and a majority of its voters is unproven or absent, the plan names them as `keepers_relied_on`. That also covers keepers that are down.
It does not know the keepers' runs, so it warns also where one has run all along, and says that the warning then does not apply. The survey's exact rule would need the voters' rosters, which the fence voids.

**Tests.** `recover_admits_that_writes_may_be_gone_when_the_keepers_lost_power_too`, and that scenario.
