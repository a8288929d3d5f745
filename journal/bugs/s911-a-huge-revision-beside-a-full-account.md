# S911: a huge revision's events go beyond a full account

**Status: open.** A test of [S49](s49-one-address-fills-several-pools.md) showed it.

**How it shows.** An address fills its share with connections and unread answers, and then watches a past deletion of 132 MB of keys. The node grows by 546 MB, where the threat model allows 512.

**For an operator.** An address that has filled its share, and then watches one huge deletion, makes a node grow by more than 512 MB.
What helps: Leave spare memory, or delete in parts.

**Cause.** A watcher is given a revision whole. [The largest](s48-a-watch-of-one-past-deletion.md) takes 450 MB.

**Tried.** Counting the events in the address's share, as was tried for S49, left 535 MB. They are not the cause. A watch that passes the deletion and wants none of its keys takes 533 MB, and the deletion with
an empty account takes 267: the entry, and its decoded keys. To wait for that much room would stall honest watchers beside a client that reads nothing, as in [H985](h985-watchers-stall-beside-a-client-that-reads-nothing.md), and keep an address with a few thousand streams from ever passing such a
revision.

From version 5 the entry is read in parts, since its names are in [a preface](../prefaces.md). The deletion now takes about 144 MB in place of 267, and the node grew by 509 and 536 MB in two runs. What is left is the events themselves.

**Lead.** Leave the keys in the preface until their piece is sent, as `LeftInLog` does with previous values. That was not built.

**Test,** expected to fail: [`s911_a_huge_revision_beside_a_full_account`](../../bug-tests/open/s911_a_huge_revision_beside_a_full_account.py).
