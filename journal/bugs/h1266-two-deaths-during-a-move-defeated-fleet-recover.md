# H1266: two deaths during a move defeated `fleet recover`

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** Just after a promotion, the newcomer and another of the four voters died. `fleet recover` counted neither replacement.

**Cause.** Replacements count only if the dead leave no majority. That was judged by the lock's three settled members, of whom two lived.

**Fix.** It is also judged by the voters that the members have on record.

**Cost.** None.

**Test.** [`h1266_two_deaths_during_a_move_defeat_fleet_recover`](../../bug-tests/fixed/h1266_two_deaths_during_a_move_defeat_fleet_recover.py).
