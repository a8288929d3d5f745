# W1113: a restore brings back a keeper's hold

**Status: fixed.** That took two steps. A test of the fix of [W966](w966-a-restore-brings-back-a-hold.md) found it.

**How it showed.** A backup that was taken while a keeper was held was restored. A keeper that was then added at the same address was held
again.

**Cause.** A hold's id is a hash of an address, and a restore knows only the addresses of the new members.

**Fix.** An addition ends the newcomer's holds first, as it already did [with users](s800-any-user-holds-a-member-that-is-yet-to-be-added.md). Without users, it spares
those of an address that this cluster has removed, since a member may be removed and added again within one hold.

**Cost.** Without users, an addition now lists the members and all leases. A hold that 0.2's command took before the addition ends with it.

**What was left.** A backup from before format version 3 kept the holds of the restored members too. An older program would keep them, and every
member must begin with the same state.

**Tried.** Leaving them out of every backup. The test passed. But with one of three restored members on 0.2, that one had a lease which the other two lacked.

**The second fix.** [Versions 1 and 2 no longer run](../one-protocol.md), so such a backup is restored at version 3, without its holds. A member of 0.3 does not begin together with this release
([W1481](w1481-two-releases-restore-an-old-backup-together.md)).

**Tests.** [`w1113_a_restore_brings_back_a_keepers_hold`](../../bug-tests/fixed/w1113_a_restore_brings_back_a_keepers_hold.py) and
[`w1113_an_older_backup_brings_back_a_members_hold`](../../bug-tests/fixed/w1113_an_older_backup_brings_back_a_members_hold.py).
