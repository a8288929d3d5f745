# W2738: `caulk status` takes a restored cluster for the old one

**Status: open.** A test of the operator's tools found it, at 9b13aa6d. No fix has been tried.

**How it shows.** One member has no room to unpack the backup, while the others have. The command says that "the old cluster waits", and how to put its directories back, although no old cluster exists.
That member's own line does name the full disk.

**What helps.** Make room on that member.

**Cause.** It has not been traced.

**Lead.** Compare the clusters' ids before calling the waiting members the old cluster.

**Test,** expected to fail: [`w2738_status_takes_a_restored_cluster_for_the_old_one`](../../bug-tests/open/w2738_status_takes_a_restored_cluster_for_the_old_one.py).
