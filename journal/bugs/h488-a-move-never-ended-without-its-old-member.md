# H488: a move never ended once its old member had been removed

**Status: fixed.** Found by a test of the fleet's commands.

**How it showed.** An operator removed a dead member with `etcdctl`, and then retired its machine. Every `apply` said "there is no member", and
the cluster stayed at four voters.

**Cause.** `replace` refuses an old member that it cannot find, since the name may be mistyped. It did so for a plan's moves too.

**Fix.** A planned move adds its learner if the old member was gone before the run began.

**Cost.** None.

**Test.** [`a_move_ends_although_the_old_member_was_removed_by_hand`](../../crates/lab/tests/operator/fleet/broken_moves.rs).
