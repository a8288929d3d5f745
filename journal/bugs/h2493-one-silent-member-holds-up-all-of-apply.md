# H2493: one silent member held up all of `fleet apply --found`

**Status: fixed.** A test of the operator's tools found it. No release has it.

**How it showed.** While one new member was down, nothing was founded or moved in any cluster until `--wait` had passed.

**Cause.** The wait for members that are starting came before every step.

**Fix.** The other clusters go first, and each of the rest follows once its members answer.

**Cost.** None is known.

**Test.** `a_member_that_has_not_started_holds_up_no_other_cluster`.
