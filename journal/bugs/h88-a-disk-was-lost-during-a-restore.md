# H88: a restored cluster waited for ever for a member whose disk was replaced during the unpacking

**Status: fixed.** A test of the operator's tools found it. It is what was left of [H75](h75-a-memo-outlived-its-cluster.md).

**How it showed.** While five members unpacked their backup, one lost its disk and was started on an empty directory. All five then waited for each other.

**Cause.** That member took the old cluster from its memo. It would have forgotten that if its peers' handshakes had named the new one. But the links
came up before they had a cluster, and stayed up. Their messages did name it, and were dropped.

**Fix.** The stamp of a peer's message counts as a handshake does.

**Cost.** None beyond H75's. Since [L61](l61-a-late-mount-gave-up-the-only-copy.md), the members then ask for `caulk recover`, because a restored cluster's first start
looks like a blackout. No write precedes its first leap, so a majority that has not leapt could rule a commit out. That rule has not been modelled.

**Test.** `a_member_that_loses_its_disk_during_the_unpacking_joins_though_it_remembers_the_old_cluster`.
