# W66: `export` let live leases run out in etcd

**Status: fixed.** Found by a test of the operator's tools.

**How it showed.** The member that `caulk export` read from was paused for 12 s while etcd was being filled. The command said "Exported and verified", but a lease
of 10 s had run out in etcd, and its key was gone. In caulk its holder still had it.

**Cause.** The leases were renewed only while etcd was being filled, and not during the last look at the cluster, which can be long. Nobody read the answers to the renewals.

**Fix.** They are renewed until the end, and once more as the last step. The export fails if etcd answers that one has ended.

**Cost.** One more renewal of each lease.

**Test.** `an_export_fails_if_etcd_loses_a_lease_while_it_waits_for_the_cluster`.
