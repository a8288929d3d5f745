# H1040: a member whose disk stayed full used up the terms

**Status: fixed.** It was seen in the simulator, and a script confirmed it.

**How it showed.** No peer serves, and a recovering member has no room for its log. It skipped 1,024 terms every 5 s, or 16,384 after a blackout.
So no term would have been left after eight months, or after 15 days.

**Cause.** Each try opens the disk afresh and takes a new target, which ends an epoch or leaps. It tried every 5 s although the disk showed no more
room, since a quota may hide that.

**Fix.** That pause is a sixteenth of the time for which tries have failed, up to an hour. The terms then last for 30 years of it. A disk that shows a
segment more of room is still tried at once. To remember the leap across openings would have changed R5, for no gain that matters.

**Cost.** Under a quota that the free space does not show, the repair resumes that much later, unless the member is restarted.

**Test.** `regressions/h1040_a_disk_that_stays_full_spares_the_terms`. Without the fix it passes a million terms in ten minutes.
