# H567: fleet recover does not count replacements

**Status: fixed.** Found by a test of the fleet's tools.

**How it shows.** `caulk fleet recover` has no plan for a cluster that has lost most of its machines for good, even
once their planned replacements run.

**Cause.** `recover` leaves out a newcomer that has not been added, and `call_roll` knows a replacement only by the
old name or address.

**Fix.** If the machines that are retired as dead leave no majority, `fleet recover` enters each blank newcomer in the roll call under its
predecessor's name. That is what an operator does by hand for `caulk recover`, so the rules of a recovery are the same. The plan says that
there may be newer voters, and so needs `--only cluster=NAME`.

**Test.** `planned_replacements_stand_for_a_majority_that_is_retired_as_dead` in
[fleet/consent.rs](../../crates/lab/tests/operator/fleet/consent.rs).
