# S44: keys that a large revision changed twice held up all watchers

**Status: fixed.**

**How it showed.** Found by reading the budgets of [S12](s12-watches-of-many-lengths.md). A transaction may delete two million keys, and then put
thousands and delete those too. The test's, with 5,000 and 100, was gone through about a hundred times.

**Cause.** The second event of such a key shows what came before the first, which was sought from the beginning each time. No budget counted that.

**Fix.** All the keys that a revision changes twice are found together, in two passes (`watch/twins.rs`).

**Cost.** None.

**Test.** `keys_that_one_revision_changes_twice_are_found_in_a_few_passes_over_it` in `tests/store/watches.rs`.
