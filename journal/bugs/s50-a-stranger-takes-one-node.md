# S50: a stranger could take one node out of a cluster that had users

**Status: fixed.** Who found it was not recorded.

**How it showed.** In two ways, both on a plain-text port during an outage. A member that had been down when authentication was turned on obeyed a
stranger's `caulk recover`. Since [S33](s33-recover-through-a-node-that-was-away.md) the others did not follow, but that node served a history of its own, with no users.
And a wiped member that had joined its waiting peers took the steps of `caulk init` from anybody, and answered the first with the cluster's secret id.

**Cause.** The first node had the same disk as one whose cluster never had users, where `recover` must need nothing new. So no rule of its own could
refuse. The second knew of authentication, but had no term and no entry, and so passed for one whose founding had been interrupted.

**Fix.** No member can miss it any more. The leader holds `auth enable` back, and tells the members what is coming, in the stamp of its messages. It logs the command once
every member that has a directory has said for `--fsync-window` that it knows. If one has been silent for three election timeouts, the command is refused with its name.
And a node that knows of authentication is never founded.

**What no fix can close.** An empty disk that has heard from nobody is a new machine, which anybody who may run `caulk init` can found. An old image of a disk
knows only what it knew then ([K5](k05-an-image-looks-like-a-power-loss.md)). S33's rule keeps the other members from following either. Certificates close both.

**What was considered.** A node could demand proof whenever most members are absent, but then so would clusters that never had users. It could obey only while
a majority call it with peers' certificates, but that proves nothing in plain text, nor if one of that majority has been wiped.

**Cost.** Unlike in etcd, `auth enable` needs every member, so a dead one must be removed first. It takes `--fsync-window` longer. If it fails after the members
were told, `recover` needs an administrator's certificate or the secret all the same.

One case that is left is open, as [S803](s803-anybody-recovers-an-image-from-before-authentication.md).

**Test.** `authentication_is_not_turned_on_behind_a_members_back` and `a_wiped_node_that_has_joined_a_waiting_cluster_is_not_founded_again`, in
`crates/lab/tests/operator/guarded_recovery.rs`.
