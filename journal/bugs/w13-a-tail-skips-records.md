# W13: `log tail` skipped records after a `recover`

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A tail's member went down, `recover` gave up ten records, and twelve new ones were appended. The tail went on in
silence, and never printed the first eight or nine.

**Cause.** A recovery uses the given-up indexes again, and a reader's place was only an index.

**Fix.** Each page says which entry it ended at, in `last`, and a read may name that in `after`. The node checks it in the same state
that it reads, and refuses if it is contradicted. The Tail stream does so from page to page, and the command when it reconnects. The last *record's*
receipt would not be enough: the reader may have passed other entries since, whose indexes are used again too.

A request with `from` alone is the same in both histories, and nobody knows how many indexes were given up, since absent members may have had more.
So a cluster that has been recovered refuses it, unless it begins at zero.

**Cost.** A read with `after` searches the log once more. The messages have a field more each. After a `recover`, even one that gave up
nothing, a program that never sends `after` can read only one page, or one stream, from zero. That lasts until the cluster is restored from a backup.

**Test.** `a_tail_that_comes_to_another_history_fails_and_skips_nothing`, and `a_reader_that_resumes_by_index_alone_is_refused_after_a_recovery`.
