# W984: replaced machines did not halt once the new cluster had another window

**Status: fixed.** A test of the fix of [W525](w525-two-sides-of-a-split-never-halt.md) found it.

**How it showed.** A cluster was recovered at new addresses, and later changed its `--fsync-window`. The replaced majority ran again, and both sides took writes for good.

**Cause.** The old side refused the new one's calls for their settings, before it heard what they had to say.

**Fix.** Those calls need not agree on `--fsync-window` or `--survive-power-loss-of`. The cluster's id and token must still match.

**Cost.** Another window no longer keeps a trial on copies apart from the live cluster. W525's conditions do, and so does another token.

**Test.** [`w984_another_window_hides_the_new_era`](../../bug-tests/fixed/w984_another_window_hides_the_new_era.py).
