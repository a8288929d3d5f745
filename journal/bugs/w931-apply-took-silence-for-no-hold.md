# W931: `apply` took a held machine for free

**Status: fixed.** Found by a test of the fleet's tools.

**How it showed.** A voter was moved onto a held machine, so that two of three were called safe to stop. Either the cluster that kept the
hold had no leader for a moment, or the hold was taken by an older lock just as the move began.

**Cause.** A cluster without a leader was passed over. And the machine was looked at only before the learner was added, so neither command
had to see the other.

**Fix.** Some cluster must deny the hold. A move looks again just before it removes the old member, and any later hold finds the learner.

**What it costs.** Nothing is put on a machine while all its clusters are down. If every cluster has users, filling an empty machine needs one.

**Test.** [`w931_a_leaderless_cluster_does_not_deny_a_hold.py`](../../bug-tests/fixed/w931_a_leaderless_cluster_does_not_deny_a_hold.py).
The race was tried only with the program that first showed it.
