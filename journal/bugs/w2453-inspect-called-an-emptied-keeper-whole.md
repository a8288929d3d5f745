# W2453: `caulk inspect` called a keeper whole whose entries were gone

**Status: fixed.** A test of the operator's tools found it, at 9b13aa6d.

**How it showed.** A backstop's shelf was deleted, emptied or cut in half. `caulk inspect` said that the files were whole.

**Cause.** It counted only a gap before an intact record as damage, since nothing else said how long a shelf had been.

**Fix.** From version 5, a power-safe keeper's shelves have [heads](../a-whole-backstop.md). The command reports a newest shelf that lacks its head, and a shelf that lacks more than the last batch which its head names.

**Cost.** A power cut that tears a write of several batches is reported as damage.

**What is left.** An ordinary keeper has no heads, so the end of its shelves is still not checked. Its disk may drop that end in any power cut.

**Test.** The storage test `inspect_misses_the_entries_that_a_power_safe_disk_has_lost_but_not_a_torn_one`.
