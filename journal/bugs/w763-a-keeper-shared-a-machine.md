# W763: `keeper add` took a member's machine

**Status: fixed.** Found by reading the code.

**How it showed.** A keeper was added on a voter's machine without a word, and counted as a machine of its own.

**Cause.** Only `replace` had the check of [W92](w92-replace-shared-a-machine.md).

**Fix.** `keeper add` makes the same check, and has the same `--allow-shared-machine`.

**Test.** `keeper_add_says_that_a_machine_has_a_member_already` in [fleet/consent.rs](../../crates/lab/tests/operator/fleet/consent.rs).
