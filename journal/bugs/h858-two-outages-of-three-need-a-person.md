# H858: two outages of three, seconds apart, need a person

**Status: open.** The fix of [L851](l851-a-running-node-knew-no-new-stamp.md) caused it, and a test of that fix found it. That stays, since
it ended a silent loss.

**How it shows.** n1 to n3 lose power and drop syncs, and n2 and n3 return. Within 5 s, n3 to n5 do the same. n2 has every write, and yet a
loss is reported.

**Cause.** By reading, n1 is a suspect for what it dropped in the first outage, though it was off for the second.

**Lead.** Take those that were left out from the suspects. It has not been tried.

**Test,** expected to fail: `open-bugs/h858_two_outages_of_three_need_a_person`.
