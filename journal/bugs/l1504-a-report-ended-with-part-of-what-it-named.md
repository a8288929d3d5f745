# L1504: a report ended with only part of what it had named

**Status: fixed.** The simulator found it, in `ragged` seed 8000420312 of commit 922b23c7.

**How it showed.** After a blackout, with one disk not mounted, entries 74 to 81 were reported lost for certain. That disk came back with 74 and 75, and writes resumed without the rest, which had been acknowledged.

**Cause.** A report names the whole gap, up to the next intact entry. But it saved only the highest entry that something showed to have been written. The rest of the gap was in the leader's last write, and could
pass for a tear. Had every disk been there from the start, that would have been [K1](k01-every-disk-drops-a-write.md).

**Fix.** The report also saves the last entry that it names. To name less would have been as truthful, but would have kept the silent loss. The model has no reports that name a range, so this rule is not in it.

**Cost.** If that write really was torn, the report now outlasts the disk's return, and needs `caulk recover`.

**Tests.** Script `drops/a_report_stands_for_all_the_entries_that_it_named`. Planted bug `a-report-saves-less-than-it-names`.
