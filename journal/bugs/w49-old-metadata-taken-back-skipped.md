# W49: metadata that was taken back could pass damage off as skipped

**Status: fixed.** Found by a review of the fixes of H32 and W39.

**How it showed.** In a script, a member fetched an entry that it had skipped, lost power, and lost that segment and the newest copy of its metadata. The other
copies could not be read for 15 s. It [took them back](h32-long-read-errors-in-some-files-count-as-damage.md), and served without the entry. That breaks promise 4. No write was lost.

**Cause.** A start believes what is called skipped only if it can read the copy that takes every save. Taking metadata back had no such check,
and wrote what it found to all the copies.

**Fix.** It has the same check.

**Cost.** Such a member fetches all that it lacks before it votes.

**Test.** [`older_metadata_that_is_taken_back_skips_nothing`](../../crates/sim/scripts/catching_up/older_metadata_that_is_taken_back_skips_nothing).
