# W1540: a repeated removal removed the newcomer

**Status: fixed.** A comparison with etcd found it. A cluster has the fix once it is at version 4.

**How it showed.** A member was removed, and another was added at the same URL. A late retry of the removal then removed the healthy
newcomer, in three runs of three. etcd answers "member not found".

**Cause.** A member's id was a hash of the cluster and the address alone.

**Fix.** The leader gives each member that it adds a *tenure*, a number drawn from its own random id and the end of its log. The
configuration keeps it, and the id is a hash of that too. Founders, and members from before version 4, have the tenure 0, so no id changes in an upgrade.

The node that takes the call looks the id up, and only then asks the leader, perhaps several times. So the request names the tenure
as well, and the leader compares it.

**What was not chosen.** A count of the members at each address would need a record that is never forgotten. The index of the
entry alone can be used again after `caulk recover`.

**Cost.** Eight bytes in the configuration for each member that was added. Until a newcomer has the configuration, its own headers show the id of tenure 0.

**Tests.** `a_repeated_removal_spares_a_newcomer_at_the_same_url`, and the script `a_late_removal_spares_the_next_member_at_that_address`.
