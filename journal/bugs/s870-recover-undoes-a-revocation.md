# S870: `recover` undoes a revocation

**Status: open.** Its first case is fixed. It was noted beside the fix of [S46](s46-a-removed-member-serves-a-deleted-user.md).

**How it shows.** A user is deleted, or loses a role or a password. A forced recovery gives that entry up, and the old access works again.

**For an operator.** `caulk recover` undoes a revocation of which no copy is left.
What helps: Check the users after a recovery.

**Cause.** Users and roles are state like any other, and are as they were at the last kept entry.

**The case that is fixed.** If the entry can still be read, the plan listed it, but `--accept-loss` went on, and `fleet recover` did not even show the list. Both now
refuse. `caulk recover --accept-old-access` goes on. It is asked for any change to a user or a role, since an entry does not say whether it gave or took.

**Why the rest has no fix.** If no copy can be read, the disks are as if the entry had been any other write. To be safe, every such recovery would have to shut out every user, and
with that the administrator who is to let them in again.

**Tests.** Expected to fail: [`s870_recover_undoes_a_revocation_that_is_lost`](../../bug-tests/open/s870_recover_undoes_a_revocation_that_is_lost.py). Of the fix:
`recover_does_not_undo_a_revocation_unasked`.

At first a plan that was revised after the members had halted was not checked again. A test of the fix showed that, with blocks that misread only at the start.
It is checked now (`forced_recovery/a_revised_plan_undoes_no_revocation_unasked`). So is [a preview that fails](s1024-a-failed-preview-showed-no-change-of-access.md).
