# Old programs beside 0.5

Tests of the upgrade from 0.4 found a place where an old program does less than it did. It loses no write, and was left, with a step in the changelog. A second is older.

**0.4's `caulk status` cannot read a report of a blackout.** It says that no member answers, since it does not know the cause `unproven`. Such a report comes only after `finalize`. Sending an old cause beside a new field would
have it parse, but it would then give the advice for that other cause, and every script would have to read two fields for good. So the step before `finalize` now says to upgrade the commands too.

**At version 3, a repeated removal can remove a newcomer at the same URL** ([W1540](bugs/w1540-a-repeated-removal-removed-the-newcomer.md)). There a member's id is a hash of its address, as 0.3 demands, so the late
removal and a new one are the same bytes. The only other cure is to refuse a URL that was used before. That would stop the usual way of replacing a member in place, in the middle of an upgrade. Any `finalize` ends it.
