# W893: a corrupt entry passed for torn if its value imitated an old header

**Status: fixed.** It was a known cost of [recycling segments](../recycling-segments.md).

**How it showed.** A client fills a large value with guesses at a header's checksum, and hits one about once in 20,000 times. If that entry was the last
in a recycled segment and was corrupted, its node denied having acknowledged it.

**Cause.** An old header shows that a block was never written, and its checksum has 32 bits.

**Fix.** Before entries go into a recycled segment, they are searched for old headers (`storage/writer/imitation.rs`). If there is one, the rest of the segment gets
the fill, and its name ceases to say that it is recycled. No format changes.

**Cost.** One more pass over what is written to such a segment. It hashes only words whose lengths could be a header's. That was not measured.

**Test.** `a_corrupt_entry_that_imitates_an_old_header_does_not_pass_for_torn`, in `crates/storage/src/tests/recycling.rs`.
