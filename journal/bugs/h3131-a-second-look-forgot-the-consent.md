# H3131: a second look at the disk forgot the consent to a recovery

**Status: fixed.** A check of clients' records found it on real processes. It came with the fix of [W2404](w2404-a-restart-during-recover-forgets-the-doubt.md), and no release had it.

**How it showed.** After a plain blackout, `caulk recover --accept-loss` waited for 60 s and failed, in 2 of 8 runs. Nothing was lost, and a second run worked.

**Cause.** Members that report a loss search their disks again after 5, 10, 20 s and so on. That opens the disk anew, and the consent was only in the old opening's memory. If entries are in doubt, it must last for W.

**Fix.** A process carries the consent from one opening of a directory to the next, with all else that it remembers. It is still not saved, so no consent outlasts a blackout.

**What was not chosen.** The command could tell the members again while it waits. But it cannot know that no second blackout has come between. To put the search off would leave the openings that follow a failed disk.

**Tests.** Script `proof/a_second_look_keeps_the_consent`. Planted bug `a-second-look-forgets-the-consent`.
