# L52: `caulk recover` counted a removed machine for its namesake in a flag

**Status: fixed.** Found by a test of the fix of [L50](l50-recover-misread-the-flags.md).

**How it showed.** A member was replaced by a machine of the same name, and the old one was left running. Later two members missed their own removal. `caulk recover` went on
with those two and a blank voter, and both sides acknowledged writes, although a flag named exactly the present voters.

**Cause.** There were two rules for which node stands for a member. The one for the voters passed over removed machines, learners and other voters of the same name. The one for an `--initial-cluster` did not.

**Fix.** A flag's members are matched by the voters' rule. It costs nothing but that refusal.

**Test.** `a_removed_machine_stands_for_no_listed_namesake` in `tests/forced.rs`.
