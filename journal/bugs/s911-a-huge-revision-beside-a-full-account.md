# S911: a huge revision's events go beyond a full account

**Status: open.** A test of [S49](s49-one-address-fills-several-pools.md) showed it.

**How it shows.** An address fills its share with connections and unread answers, and then watches a past deletion of 132 MB of keys. The node grows by 546 MB, where the threat model allows 512.

**Cause.** An entry is read whole, and a watcher is given a revision whole. [The largest](s48-a-watch-of-one-past-deletion.md) takes 450 MB.

**Lead.** Nothing was built. To claim that much first would keep an honest address with a few thousand streams from ever passing such a revision. So the entry would have to be read and sent in parts,
although its checksum covers only the whole.

**Test,** expected to fail: [`s911_a_huge_revision_beside_a_full_account`](../../bug-tests/open/s911_a_huge_revision_beside_a_full_account.py).
