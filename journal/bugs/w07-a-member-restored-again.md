# W7: a member that was restored a second time lost writes

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Three of five restored members acknowledged a write. One lost its disk, and was given a new one by the same `caulk
restore`. It counted at once, made a majority with the two that had been away, and the write was undone.

**Cause.** A restored directory's id followed from the cluster's id and the address. So the new directory had the id of the dead one, and
denied its promises.

**Fix.** The id is drawn at the first start, and the members tell each other ([S3](s03-forged-entries.md)). A directory that comes
later is not in their agreement. It is not unpacked, and says to empty it. It does not do that by itself, since its operator may
be restoring the whole cluster. An image from just before the unpacking would still have the id, so an unpacked directory begins with records that
forbid nothing.

**Cost.** The derived id, and the state of a directory that had none yet, are gone.

**Test.** `a_member_that_is_restored_a_second_time_does_not_pass_for_the_first`.
