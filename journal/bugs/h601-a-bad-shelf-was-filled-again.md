# H601: a keeper with one bad shelf paused writes again and again

**Status: fixed.** A test of the fix of [L403](l403-a-keeper-passed-over-what-it-could-not-read.md) on real processes found it.

**How it showed.** While writes depended on a keeper with one bad file, it failed, came back, and failed again.

**Cause.** Once all that an unread shelf could hold was released, it was the first to be filled.

**Fix.** A shelf that was given up unread is not filled again by that process. It is removed with the other spare ones.

**Cost.** One more file.

**Test.** Storage's `a_shelf_that_was_given_up_unread_is_not_filled_again`.
