# H3106: no machine could be held or released during a heal

**Status: fixed.** A test of the fleet's tools found it.

**How it showed.** While the spare was a learner, `hold` and `release` said "being healed" for every machine of its cluster. A `release` that began then went on saying so after the heal had ended, and left its hold in force.

**Cause.** Both gave up on a member that the lock did not count among the members.

**Fix.** They count the spare among the voters if it votes, and rely on it only once the old voter has gone. Its own machine still cannot be held until the heal has ended.
They also no longer rely on a voter that is loading its keys, which let a loop for maintenance run ahead of the members.

**Cost.** `release` waits until the machine's members have loaded their keys.

**Test.** `a_machine_is_held_and_released_while_the_spare_is_a_learner`. No test covers the wait for the keys.
