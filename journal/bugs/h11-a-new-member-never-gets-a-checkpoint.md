# H11: a new member was never promoted while checkpoints were frequent

**Status: fixed.** Found by the review of bbff0a6, and shown by the simulator and the audit.

**How it showed.** While checkpoints came more often than every W, a new member fetched all the log, never got a state, and was never
promoted.

**Cause.** A learner may take only a checkpoint that is in the aged history that it was taught. `consider_offer` chose the newest on
offer, and only then asked whether it could be taken. The newest never could.

**Fix.** It chooses the newest of those that it may take.

**Cost.** None.

**Test.** Script `members/a_new_member_catches_up_while_checkpoints_are_frequent`.
