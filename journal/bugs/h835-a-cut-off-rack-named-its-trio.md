# H835: a rack that was cut off with the keepers named its trio

**Status: fixed.** Found by `drill` seed 12 with keepers. [The gate](../the-keepers-gate.md) caused it, so no release has it.

**How it showed.** One voter is down. A rack of three is cut off from the other, and loses power 4 s later. The four then wait for the dead one.

**Cause.** A rack that hears a keeper need not wait before it names its trio. That was meant for keepers that are of no help, and shut gates looked like that.

**Fix.** It waits for the gates instead.

**Cost.** Such a rack takes no write for about 5 s, and not 3.

**Test.** Script `keepers/a_rack_that_is_cut_off_with_the_keepers_names_no_trio`.
