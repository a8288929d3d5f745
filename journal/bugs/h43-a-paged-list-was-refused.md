# H43: a paged list was refused once much of its range had changed

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client listed 300 keys in pages at one revision, as Kubernetes does, while their values of 1 MB were replaced. Its
next page, of two keys, was refused for good. So were a count, and a transaction that read two single keys at that revision. etcd serves all three.
On a million keys of 2 kB, a list was refused once 450,000 of them had been rewritten.

**Cause.** The fix of [S39](s39-a-read-at-an-old-revision.md) bounded a view, but a read still asked for a view of its whole range, and a
transaction's second range for one of the whole store.

**Fix.** A range whose view needs over 32 MiB gets a *listing*, which says only which keys existed, and needs no old version. That
gives the count, and the first and last key that the read looks at. The read then asks for a view of just those.

**Cost.** Each such page searches the log for its own keys. A read that
looks at more old versions than the pool holds, because it has no `limit`, or a filter, or a sort by anything but the key, is still refused.

**Test.** [`h43_a_paged_list_is_refused_once_much_has_changed`](../../bug-tests/fixed/h43_a_paged_list_is_refused_once_much_has_changed.py), and
`a_listing_and_a_view_of_one_page_give_the_models_answer` in `tests/store/old_revisions.rs`.
