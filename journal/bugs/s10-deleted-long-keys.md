# S10: deleted long keys stayed in memory

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client made every 24th key 1 MB long, and deleted the long ones again. With 4 MB of its quota in use, every
member had grown by 800 MB.

**Cause.** A branch of the tree keeps a copy of each child's first key as its separator, and kept it after that key was deleted.

**Fix.** After a removal, each separator on its path is renewed if its key is gone. So a separator is always a key that exists,
except for the first of each level.

Such a key is still held twice. The quota counted an eighth of each key for that, which is the average, but a client can make the
long keys the separators. So all of a key beyond 256 bytes now counts twice.

**Cost.** One more comparison on each level for a deletion. Keys of many kilobytes fill the quota nearly twice as fast.

**Test.** `a_key_that_was_removed_is_not_kept_as_a_separator` in `tree.rs`, and `a_long_key_counts_twice_against_the_quota` in
`tests/store/limits.rs`.
