# L405: a reported loss ended when its evidence went away

**Status: fixed.** Found by tests of reported losses on real processes. Release 0.2 has it.

**How it showed.** A keeper, a learner or a voter with a read-only disk showed that an entry was lost. That node was rebooted or stopped, and the voters took writes again.

**Cause.** The report was worked out afresh from each round's answers.

**Fix.** Whoever reports saves the highest entry of the evidence, in the metadata's padding. It tells every survey of that, and takes no target short of it in that era. The position also raises the field of [L83](l83-a-reboot-ended-a-reported-loss.md), which 0.2 reads, so the report outlasts a rollback.

**Cost.** One save for each report. A report of an entry that nobody was told of no longer ends when its last trace is destroyed. After a restart, a certain loss whose witness is gone is called possible. The save can itself be dropped, if every node that reports loses power within W of it ([K853](k853-a-blackout-drops-a-report.md)).

**Tests.** Scripts `keepers/a_report_outlasts_the_keeper_that_showed_it` and `recovery/a_report_outlasts_the_metadata_that_showed_it`. Planted bug `a-report-ends-with-its-evidence`. Model `ReportEnds`.
