# W16: `replace` removed a member and added none

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Given another voter's URL, it removed the old member and said "Replaced". Given the old member's own, it did nothing and said the same.

**Cause.** So that it can be run again, it took whatever member was at that URL for the newcomer of an earlier run.

**Fix.** A run begins only if nobody is at that URL, or a learner, or a voter with the old member's name, as `replace` tells the new machine to take.

**Cost.** A run after one that has finished now exits 1, and says that it may have. With fewer than five voters, a newcomer that has
another name and was already promoted is refused too; the message gives the one command that is left.

**Test.** `replace_refuses_the_address_of_a_member_that_votes`.
