# S10: deleted long keys stayed in memory

**Status: fixed.**

**How it showed.** A client made every 24th key 1 MB long, and deleted the long ones again. With 4 MB of its quota in use, every
member had grown by 800 MB.

**Cause.** A branch of the tree keeps a copy of each child's first key as its separator, and kept it after that key was deleted.

**Fix.** After a removal, each separator on its path is renewed if its key is gone. So a separator is always a key that exists,
except for the first of each level.

**Cost.** One more comparison on each level for a deletion. A live key that is a separator is still held twice, and counted once.

**Test.** `a_key_that_was_removed_is_not_kept_as_a_separator` in `tree.rs`.
