# H663: a transaction that read nine old revisions was refused

**Status: fixed.** Found by a check of clients' records against the promises.

**How it showed.** A transaction that read two keys at each of nine old revisions was refused, though the limit is 16. So was one that read
20 keys at one old revision, once much else had changed.

**Cause.** `find` in `kv/src/read.rs` limited views, and not revisions. After 14 views it insisted on one of the whole store, which could be
too large.

**Fix.** It counts revisions. If the view of all keys is too large, the command goes on with one for each key or page, up to 160. That is
more than the default `--max-txn-ops`.

At first every single key got its own view from the start. A test of that fix found it 10 to 40 times slower, so that 63 of 100 such
transactions timed out. It also refused 90 keys of 1 MB, whose small views filled their pool.

**Cost.** None for what was served before.

**Tests.** `the_limit_is_on_old_revisions_however_many_keys_are_read_at_each` and
`many_keys_at_an_old_revision_take_one_view_of_all_unless_that_is_too_large`.
