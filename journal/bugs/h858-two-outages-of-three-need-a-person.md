# H858: two outages of three, seconds apart, need a person

**Status: open.** The fix of [L851](l851-a-running-node-knew-no-new-stamp.md) caused it, and a test of that fix found it. That stays, since
it ended a silent loss.

**How it shows.** n1 to n3 lose power and drop syncs, and n2 and n3 return. Within 5 s, n3 to n5 do the same. n2 has every write, and yet a
loss is reported.

**For an operator.** A loss that is none is reported after two outages of three voters, a few seconds apart, in which four disks drop syncs.
What helps: `caulk recover`.

**Cause.** n1 is a suspect for what it dropped in the first outage, though it was off for the second.

**Tried, and undone.** Those that were left out were taken from the suspects. That cures this story, and loses a write in silence in its twin: n2 is cut off,
n1 returns and acknowledges a write, and the four drop everything, n1's return included. No disk and no memory tells the two apart. With 0.2 to 3 s before the second outage,
the twin lost its write unreported at 5 of 6 timings. It is now the script `drops/a_disk_that_was_off_may_have_returned_unseen`, and the attempt is the planted bug `an-absent-disk-is-no-suspect`.

**Why it stays.** The only safe cure is that a voter which returns counts W later. The rosters see to that once it has been away for 5 s. To do it at every return would add W to every rack outage.

**Test,** expected to fail: `open-bugs/h858_two_outages_of_three_need_a_person`.
