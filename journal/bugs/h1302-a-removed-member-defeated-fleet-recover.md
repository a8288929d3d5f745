# H1302: a removed member defeated `fleet recover`

**Status: fixed.** A test of the fix of [H1266](h1266-two-deaths-during-a-move-defeated-fleet-recover.md) found it.

**How it showed.** A move in a cluster of five stopped between the removal and the promotion, and two of the four voters died. `fleet recover` counted neither replacement.

**Cause.** Replacements count only if the dead leave no majority of the voters that any member lists. The removed member still ran and listed itself, which made five.

**Fix.** That is also judged by the list of the member whose log goes furthest.

**Cost.** None.

**Test.** [`h1302_a_removed_member_defeats_fleet_recover`](../../bug-tests/fixed/h1302_a_removed_member_defeats_fleet_recover.py).

**What is left.** A test of this fix found that a removed leader with an uncommitted tail has the log that goes furthest. Its list is then believed, and the command still refuses.
To pass over members that say they are removed should cure that, but was not tried.
