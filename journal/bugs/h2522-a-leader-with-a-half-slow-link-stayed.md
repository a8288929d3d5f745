# H2522: a leader whose link carried half the load stayed

**Status: fixed.** A test of the system's limits found it in release 0.4.

**How it showed.** The leader's link fell to about half of what the load needed. Writes took 1 to 5 s, and the leader stayed for over 20 s in 14 of 14 runs on a busy machine. On a calmer one it handed over.

**Cause.** By reading, every follower had to be late for 4 s without a break. Flows share a narrow link unevenly, so one prompt answer began the count again.

**Fix.** Time in which the link is slow now adds to the count, and other time takes from it. The leader blames its link once that reaches 4 s.

**Cost.** A link that is slow for more than half of the time now costs a handover too.

**Test.** `a_link_that_is_slow_most_of_the_time_is_blamed`.
