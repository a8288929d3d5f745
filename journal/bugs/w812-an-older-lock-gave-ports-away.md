# W812: an older lock gave a founded cluster's ports away

**Status: fixed.** Found by a test of the fix for W760.

**How it showed.** A checkout brought back a lock from before a cluster was planned. The next plan gave its ports to a new cluster, which
the first one's clients then read.

**Cause.** A plan used the ports in `.fleet.lock.founded` only if there was no lock at all.

**Fix.** Every plan takes the ports that its lock does not know of from that record, as former ports.

**Cost.** None.

**Test.** `an_older_lock_gives_no_port_of_a_founded_cluster_away`.
