# W31: restored members that had waited went on from an old time

**Status: fixed.** Who found it was not recorded.

**How it showed.** Two of three restored members were started, and waited for the third. Meanwhile the backup was restored on one machine,
which served the clients. When the third came, the cluster began below the revisions that they had seen. Likewise, images of three waiting
directories, put back after the cluster had run, made a cluster with the same id, which used the same revisions for other writes. And copies of one
waiting directory became three members with one directory's id.

**Cause.** The fix of [W5](w05-import-reuses-revisions.md) saved each member's clock with its share, at its first start, so that all could work
out the same result by themselves. Nothing tied a share to the member that drew it.

**Fix.** A member tells the time afresh whenever it is asked. Each then sees other times, so the first member alone makes the agreement, and the
others take it over. The time is hashed into the cluster's id. A share names its member, and a copy at another address draws its own.

An image from after the agreement is an image of a cluster that has begun. If every member is put back to one, nothing can tell.

**Cost.** The others begin up to 50 ms after the first. The note and the exchange have other fields.

**Test.** `members_that_waited_for_each_other_go_on_from_when_they_began`, and `a_copy_of_a_waiting_members_directory_gets_an_id_of_its_own`.
