# W571: follow with an unset clock hides earlier times

**Status: open.** Found by a test of the operator's tools.

**How it shows.** After `backup follow` has once started with an unset clock, `--at` refuses every earlier time,
though `verify` passes. With a clock that is only a little behind, it can give a later state than was asked for.

**Cause.** `Moment::find` assumes that the times of the files of changes never fall, and `follow` stores the wall
clock as it is.

**Lead.** Never store a time below the last. Give the earlier of two moments with one time, or refuse.

**Test,** expected to fail: [`w571_follow_with_an_unset_clock_hides_earlier_times.py`](../../bug-tests/open/w571_follow_with_an_unset_clock_hides_earlier_times.py).
