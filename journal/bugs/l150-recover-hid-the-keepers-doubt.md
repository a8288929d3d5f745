# L150: `caulk recover` did not say that writes made with keepers may be gone

**Status: fixed.** The audit's `loss-with-keepers-forgets` found it, before any release had keepers.

**How it showed.** Three voters ran on two keepers, and all five machines dropped their last second. The cluster rightly reported a possible loss. But the plan of `recover` had no
"Maybe lost", and gave up 753 acknowledged writes. `may_give_up_writes` would have been false, and `fleet recover` would have said "would give up nothing".

**Cause.** A plan named only the voters and learners that are absent or cannot bound their logs. Here every voter answers, with a whole log.

**Fix.** If a cluster has keepers, and a majority of its voters is unproven or absent, the plan names them as `keepers_relied_on`. That also covers keepers that are down.
It leaves the warning out only if every voter answers, and each roster of each unproven one names a run that still answers.
That asks more than a survey does, because after the fence no records can be told from those of an old image.

**Tests.** `recover_admits_that_writes_may_be_gone_when_the_keepers_lost_power_too`, `recover_has_no_doubt_of_a_keeper_that_has_run_all_along`, and that scenario.
