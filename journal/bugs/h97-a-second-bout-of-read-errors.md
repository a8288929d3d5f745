# H97: a second bout of read errors deleted the metadata that was kept

**Status: fixed.** Found by a test of the fix of [H32](h32-long-read-errors-in-some-files-count-as-damage.md).

**How it showed.** Three nodes lost power. One returned, could not read its metadata, and kept the files under other names. It was restarted, and could not read the new
files either. It deleted the intact ones, so it waited for the other two even after the errors had passed. Nothing was lost.

**Cause.** With no readable copy, the kept files were believed only if their names had the memo's run ids. The run in between had changed those.

**Fix.** The memo names the files that its run has kept. They are struck from it before a target is saved. A start keeps files that the memo names.

**Cost.** The memo has a field more.

**Test.** Script `regressions/unread_metadata_outlives_a_second_bout`.
