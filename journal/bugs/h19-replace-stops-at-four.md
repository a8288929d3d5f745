# H19: `replace`, run again, stopped at four voters

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** It was interrupted while the old member was being removed. The next run said that this was a learner, and to remove it. The cluster
stayed at four voters, and the only member of that name that was left was the new one.

**Cause.** Between the Switch and the Finish of a removal, MemberList called the leaving voter a learner.

**Fix.** It is listed as a voter until it is gone. `replace` then waits for the removal, and promotes the new member.

**Cost.** None.

**Test.** `a_voter_that_is_being_removed_is_not_listed_as_a_learner`.
