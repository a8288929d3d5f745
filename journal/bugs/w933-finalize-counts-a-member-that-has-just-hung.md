# W933: `finalize` counts a member that has just hung

**Status: open.** Found by a test of upgrades.

**How it shows.** `caulk finalize` succeeds 0.6 s after a member has hung, and is refused after 1.5 s. That member supports the version, so
the outcome is that of a hang just after the command.

**Cause.** The leader goes by what it has heard lately, and does not ask afresh.

**Lead.** Demand a word from each member since the call arrived. Quiet keepers would have to be called for that. It has not been tried.

**Test,** expected to fail: `open-bugs/w933_finalize_counts_a_member_that_has_just_hung`.
