# S60: small views that no call held were in no pool

**Status: fixed.** A test of the fixes of [S39](s39-a-read-at-an-old-revision.md) and [S51](s51-waiting-transactions-held-small-views.md) found it.

**How it showed.** In a store of 500 MB, one client counted the same 4 MB of keys at 127 old revisions, again and again. The node grew by 560 MB,
and by 760 MB with one large read besides.

**Cause.** S39's pool leaves out views of up to 4 MiB, and S51 counts only those that calls hold. The cache kept 128 others, if the state was large.

**Fix.** The cache keeps 64 MiB of them, and drops those that were used longest ago.

**Cost.** Reads that go round more than that read the log again each time.

**Test.** [`s60_idle_small_views_fill_the_cache`](../../bug-tests/fixed/s60_idle_small_views_fill_the_cache.py).
