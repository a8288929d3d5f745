# H1302: a removed member defeated `fleet recover`

**Status: fixed.** A test of the fix of [H1266](h1266-two-deaths-during-a-move-defeated-fleet-recover.md) found it.

**How it showed.** A move in a cluster of five stopped between the removal and the promotion, and two of the four voters died. `fleet recover` counted neither replacement.

**Cause.** Replacements count only if the dead leave no majority of the voters that any member lists. The removed member still ran and listed itself, which made five.

**Fix.** That is also judged by the list of the member whose log goes furthest, by term and then by index. By index alone, that was a removed leader with an
uncommitted tail. To pass over members that say they are removed would miss one that has not heard.

**Cost.** None.

**Tests.** `a_deposed_leaders_long_tail_does_not_make_its_list_the_newest`, and [`h1302_a_removed_member_defeats_fleet_recover`](../../bug-tests/fixed/h1302_a_removed_member_defeats_fleet_recover.py).
