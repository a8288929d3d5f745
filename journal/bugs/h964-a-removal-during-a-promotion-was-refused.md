# H964: a removal during a promotion was refused

**Status: fixed.** The fix of [H33](h33-a-healthy-cluster-refuses-a-removal.md) left it, as its author noted.

**How it showed.** With `--fsync-window=0` and 100 ms to a learner that was being promoted, a removal was told that "only 1 of the voters that would be left are working".

**Cause.** The leader's patience ran from the call's arrival, and was used up while the call waited for the promotion. The new voter had yet to prove itself.

**Fix.** A call that has waited for another change of voters gets an election timeout from the end of that.

**Cost.** A true refusal of such a call comes that much later. A voter that needs longer to prove itself is still counted as down.

**Test.** The script `members/a_removal_waits_for_a_voter_that_was_just_promoted`.
