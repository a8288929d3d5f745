# W2738: `caulk status` took a restored cluster for the old one

**Status: fixed.** A test of the operator's tools found it, at 9b13aa6d.

**How it showed.** One member had no room to unpack the backup, while the others had. The command said that "the old cluster waits", and how to put its directories back, although no old cluster existed.

**Cause.** Any members with a log that waited for one with a packed backup were taken for the old cluster.

**Fix.** A member that unpacks its backup reports the id on which the members have agreed, as `restored_cluster_id`. If the others have that id, the command says that the restored cluster waits for it.

**Cost.** None.

**Test.** [`w2738_status_takes_a_restored_cluster_for_the_old_one`](../../bug-tests/fixed/w2738_status_takes_a_restored_cluster_for_the_old_one.py).
