# H34: a lone voter waited for ever for a learner

**Status: fixed.**

**How it showed.** In usual seed 1166, and in a script. A lone voter lost power, and waited without end for a learner that was dead, or had
never started.

**Cause.** The fix of [L6](l06-an-old-copy-forks-the-history.md) has a lone voter wait for every address in its `--initial-cluster`, in case its disk
is an image from before the others joined. That took in its own learners.

**Fix.** Those get the ten seconds of [L8](l08-a-learner-is-passed-over.md). With `--allow-lone-voter-changes`, one that has started may have
become a voter since, so it is still waited for, and `caulk recover` is the way out.

**Cost.** An image from between adding a learner and its first start is not caught while that member is out of reach. Nor is a later
one, once the flag has been taken away. Those are part of K5.

**Test.** Script `members/a_lone_voter_does_not_wait_for_ever_for_a_learner`, and the fixed seeds.
