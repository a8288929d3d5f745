# W574: an STM guard logged a loss that was none

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** After a blackout that lost nothing, the guard `mod_revision < R + 1` of etcd's STM made a node log that acknowledged
writes were probably dropped. So did a watch that waited for a future revision.

**Cause.** Any number in a compare, and the start of any watch, was taken for a revision that the client had been told of.

**Fix.** A bound of `LESS` is evidence only of the revision before it. A watch that resumes cannot be told from one that waits for the
future, so it causes a warning that names both. A later read or guard at a skipped revision still causes the error.

**Cost.** A real loss that only watchers have seen is logged as a warning.

**Tests.** `only_a_client_that_must_have_seen_a_skipped_revision_causes_an_error`.
