# H3082: calls that took over half of their deadline were refused without any overload

**Status: fixed.** A review of the manual found it, where it was stated as a cost of [the forecast](../deadlines-under-overload.md).

**How it showed.** In that forecast's model, calls take 0.55 s however few there are, and have a deadline of 1 s. A fifth were refused, for as long as that lasted.

**Cause.** The forecast took their time for a wait in line. It cut the line, found them as slow as before, and cut it again.

**Fix.** If the line is down by a tenth and calls are no quicker, their time counts as a floor. Nothing is refused while they stay within 15% of that, and below 87% of their deadline.

**Cost.** Some calls are still refused in the first seconds, since only a cut can tell the two causes apart. An overload that begins at such a floor is noticed later: over 15 s at three times the peak, 79 to 86% of the peak is answered in time, against 95 to 100% before. Other overloads are unchanged. Only the model has been run.

**Test.** `calls_that_are_slow_with_any_line_are_soon_let_in_again_and_an_overload_is_still_noticed`.
