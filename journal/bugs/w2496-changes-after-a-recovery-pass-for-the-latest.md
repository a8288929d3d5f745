# W2496: the changes after a recovery passed for later than those after them

**Status: fixed.** A test of [the fixes to shipping](../keeping-what-was-shipped.md) found it.

**How it showed.** After a recovery and a new backup machine, users were added but no key was written. `latest` exited with 0, and lacked the users. No release has it.

**Cause.** At one revision, a run of changes that began with a recovery beat every other, even a later one.

**Fix.** A recovery counts for its run and for all later ones, and among those the index decides.

**Cost.** None.

**Test.** `at_one_revision_the_changes_after_a_recovery_do_not_pass_for_later_than_those_after_them`.
