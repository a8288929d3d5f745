# W571: follow with an unset clock hides earlier times

**Status: fixed.** Found by a test of the operator's tools.

**How it shows.** After `backup follow` has once started with an unset clock, `--at` refuses every earlier time,
though `verify` passes. With a clock that is only a little behind, it can give a later state than was asked for.

**Cause.** `Moment::find` assumes that the times of the files of changes never fall, and `follow` stores the wall
clock as it is.

**Fix.** A time is looked for in every file that may have it, and not only in the newest that begins before it. When its clock goes back,
`follow` begins a file whose head has both readings. A time that the clock showed at two revisions is refused, and the refusal names both.
`list` shows each step back.

Never storing a time below the last was rejected: all that was fetched until the clock caught up would pass for one earlier moment.

**Test.**
[`w571_follow_with_an_unset_clock_hides_earlier_times.py`](../../bug-tests/fixed/w571_follow_with_an_unset_clock_hides_earlier_times.py),
and `a_clock_that_is_set_back_hides_no_time_and_one_that_it_showed_twice_is_refused`.
