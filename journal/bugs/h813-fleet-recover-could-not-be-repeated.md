# H813: fleet recover with replacements could not be run again

**Status: fixed.** Found by a test of the fix for H567. No release had it.

**How it showed.** A run halted the members, and was then interrupted, or asked for a new review. Every later run said that too few members
answer.

**Cause.** Only a blank newcomer stood for its predecessor, and one that has been halted says that it is lost.

**Fix.** A newcomer that is lost, has no log and is not on record stands for its predecessor too.

**Cost.** None.

**Test.** `replacements_that_an_unfinished_recovery_has_halted_still_count`.
