# Old programs beside 0.5

Tests of the upgrade from 0.4 found two places where an old program does less than it did. Neither loses a write, and both were left, with a step in the changelog. A third is older.

**A clearing through 0.4 is undone.** A disk went on record through a member of 0.5. A person deletes `drops-syncs` at a neighbour that runs 0.4, and within seconds it is back, in 5 of 5 tries.
0.5 lets a clearing undo only the catches that it names, because clocks can go back ([L2400](bugs/l2400-a-slow-clock-cleared-a-disks-record.md)), and 0.4 names none. To let such a clearing go by its time would be three lines.
But every machine that was ever cleared under 0.4 keeps that verdict, so it would open L2400 again on those, and that loses writes. Clearing through any member of 0.5 works.

**0.4's `caulk status` cannot read a report of a blackout.** It says that no member answers, since it does not know the cause `unproven`. Such a report comes only after `finalize`. Sending an old cause beside a new field would
have it parse, but it would then give the advice for that other cause, and every script would have to read two fields for good. So the step before `finalize` now says to upgrade the commands too.

**At version 3, a repeated removal can remove a newcomer at the same URL** ([W1540](bugs/w1540-a-repeated-removal-removed-the-newcomer.md)). There a member's id is a hash of its address, as 0.3 demands, so the late
removal and a new one are the same bytes. The only other cure is to refuse a URL that was used before. That would stop the usual way of replacing a member in place, in the middle of an upgrade. Any `finalize` ends it.
