# W78: `caulk replace` said "Replaced" of a member that never was

**Status: fixed.** Found by a test of the fix of [W67](w67-two-repeated-runs-of-replace-took-one-newcomer.md).

**How it showed.** The old member's name was mistyped, and the new address was that of a learner that somebody else had added. The command promoted that learner, and reported success. Nobody was removed.

**Cause.** A run that finds no old member takes it that an earlier one has removed it. It asked whose the learner was only while the old member was there.

**Fix.** A run that has never seen the old member takes a learner only if that has its name, or with `--adopt`.

**Cost.** A run that is repeated between the removal and the promotion needs `--adopt`, if the old member was given by its URL, or the newcomer has another name.

**Test.** `replace_takes_a_learner_of_unknown_purpose_only_when_told_to`.
