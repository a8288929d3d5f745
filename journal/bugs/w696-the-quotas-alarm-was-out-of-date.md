# W696: the quota's alarm was older than the node's answers

**Status: fixed.** The hostile trial `large-puts` found it, in one run of nine on an overloaded machine. The cause was found by reading.

**How it showed.** A follower had answered a read after the quota was full, and then listed no alarm.

**Cause.** A status that is not renewed within 50 ms is given as it was, which can be from before that answer.

**Fix.** Each step publishes the state's size, as it does the revision.

**Cost.** None.

**Test.** `a_status_that_is_not_renewed_in_time_has_the_size_as_of_the_last_step`.
