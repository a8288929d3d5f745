# H663: a transaction that read nine old revisions was refused

**Status: fixed.** Found by a check of clients' records against the promises.

**How it showed.** A transaction that read two keys at each of nine old revisions was refused, though the limit is 16. So was one that read
20 keys at one old revision, once much else had changed.

**Cause.** `find` in `kv/src/read.rs` limited views, and not revisions. From the second key at a revision on, it asked for a view of the
whole store.

**Fix.** It counts revisions. Single keys and the pages of listings get views of their own, up to 160, which is more than the default
`--max-txn-ops`. Only a second range at one revision, or a key beyond those, asks for all keys.

**Cost.** A command is run again for each view, so up to about 200 times, and not 16.

**Tests.** `the_limit_is_on_old_revisions_however_many_keys_are_read_at_each` and
`a_transaction_that_reads_single_keys_at_an_old_revision_needs_no_others`.
