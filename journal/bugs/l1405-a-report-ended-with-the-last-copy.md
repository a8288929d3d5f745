# L1405: a report of dropped syncs ended with the last copy

**Status: fixed.** Found by reading, and staged on real processes. Release 0.3 has it.

**How it showed.** Four disks dropped under 100 ms, and all five nodes reported it. The fifth then lost its last segment, and writes resumed without five acknowledged ones.

**Cause.** A report saved only an entry beyond the best chain ([L405](l405-a-report-ended-with-its-evidence.md)). The stamps that caught the others went with that segment.

**Fix.** It also saves the newest known commit, or the end of the best chain if disks have dropped syncs. So does a wait for a missing disk. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** One save. If that end was never acknowledged and is then destroyed, the report stays.

**Tests.** Script `drops/a_report_outlasts_the_last_copy_of_what_was_dropped`. Planted bug `a-doubt-ends-with-the-last-copy`. Model `DoubtsSaveNothing`.
