# W79: `caulk inspect` called the second half of a split segment missing

**Status: fixed.** Found by a test of the fix of [H99](h99-a-full-disk-cannot-mend-a-short-segment.md), which had brought it.

**How it showed.** A disk forgot that a short file had been renamed, and kept the file for the rest of its segment. `inspect` called the entries there damaged or missing. A start found them all.

**Cause.** Only a start renamed the file again. Until then the two overlap, and the second is ignored.

**Fix.** `inspect` does the same, in a view of the disk that changes nothing. By reading, a node whose disk is read-only still takes those entries for damaged, and so does not hand them out.

**Cost.** None.

**Test.** `a_split_is_finished_if_the_disk_forgets_its_rename`.
