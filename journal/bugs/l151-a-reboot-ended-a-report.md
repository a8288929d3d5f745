# L151: the reboot of a survivor ended a report about keepers

**Status: fixed.** A review found it, before any release had keepers.

**How it showed.** Three voters committed a write with both keepers, and all five machines dropped it. The cluster rightly reported a possible loss. A fourth voter was then rebooted.
The report vanished, and the cluster went on without the write.

**Cause.** Each survey judges afresh. With four voters unproven it saw a blackout, which is reported only if a disk is *on keepers*, and that save had been dropped too.
No seed failed, because the oracle takes any later power loss for part of the same blackout.

**Fix.** A voter that is named in its own report saves that it is on keepers. Its next acknowledgement, or `caulk recover`, clears that.

**Tests.** `keepers/a_report_outlasts_the_reboot_of_a_survivor`, `a_report_outlasts_a_blackout` and `a_report_outlasts_a_survivor_that_saves_nothing`. Planted `kept-report-forgotten`. Model `ReportForgotten`.

**Since [L400](l400-a-staggered-blackout-lost-kept-writes.md)** a blackout is reported whenever no keeper vouches. The planted bugs and the model's variants that only widened the exception went with it.
