# S38: permissions were checked without a meter

**Status: fixed.** Found by [a search for ways round a permission](../findings/ways-round-a-permission.md).

**How it showed.** A user whose role had 1,000 permissions sent 3,000 small transactions, with 128 puts on one lease in the branch that did not
run. Root's write took 13.8 s.

**Cause.** Each put asked every role about every stretch of the lease's keys, and no budget counted that. Nor did any count a write that was denied.

**Fix.** The check runs against the command's own meter, at one visit for each role that is asked about a key. So a costly check moves to a job
or to the costly lane, as a costly command does, and the special case for listing leases is gone. A transaction checks each lease once.
Permissions of a role that meet end to end are joined. Root's write now took 0.5 s, on a busy machine.

A watch is checked on the node's thread, and again at each change to the users, so it cannot move to a job. Instead the watchers keep each user's
roles joined, and a check is one search.

**Cost.** Roles count towards the 500,000 keys that a write may look at, so a user with over 120 cannot send the largest transaction.

**Test.** `the_check_of_a_leases_keys_is_metered_and_made_once_for_a_transaction` in `tests/store/permissions.rs`, `watches_of_a_user_whose_roles_interleave_are_checked_quickly`
beside it, and the test in `calls/effort.rs`.
