# H1120: a rack that ran on a keeper waited for voters that were long gone

**Status: fixed.** Found by a check of clients' records against every promise. Release 0.2 has it.

**How it showed.** Three voters of one rack had run on their only keeper for 20 s. It went silent, and writes paused for 12 s.

**Cause.** A trio inside one rack waits 10 s before it is named, so that the other two can vouch for it if its power fails next. That
wait began afresh, although those two lacked 20 s of commits, and so could vouch for nothing.

**Fix.** The leader does not wait if it has committed without the two, and has not heard them for those 10 s. Safety does not depend on when
a trio is named. In the simulator the pause is under 3.3 s.

**Cost.** None is known. A cluster that has committed nothing since the two left still waits, as does a candidate, which cannot know whom
its leader heard.

**Test.** Script `keepers/a_rack_that_has_long_run_on_a_keeper_goes_on_without_it`.
