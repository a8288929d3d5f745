# H1120: a rack that ran on a keeper waited for voters that were long gone

**Status: open.** Found by a check of clients' records against every promise. Release 0.2 has it.

**How it showed.** Three voters of one rack had run on their only keeper for 20 s. It went silent, and writes paused for 12 s.

**For an operator.** Three voters of one rack that run on their only keeper pause for 12 s if it falls silent.
What helps: Two keepers, or at most two voters in a rack.

**Cause.** A trio inside one rack waits 10 s before it is named, so that the other two can vouch for it if its power fails next. That
wait began afresh, although those two lacked 20 s of commits, and so could vouch for nothing.

**Tried.** The leader did not wait if it had committed without the two, and had not heard them for those 10 s. The pause fell to 3 s. But
the keepers can vouch until the trio is named. A test of that fix let the rack's switch die 2 to 8 s before its power, and one returning
voter then waited without end, in 5 runs of 5. So it was undone. The rack cannot tell the two stories apart.

**Tests.** Expected to fail: `open-bugs/h1120_a_rack_waits_when_its_only_keeper_fails`. The other story is
`keepers/a_rack_on_keepers_whose_switch_dies_first_needs_only_one_back`.
