# H14: two members are down, and neither is on record as away

**Status: open.**

**How it shows.** A member dies, and 5 s later the leader. The other three run for a minute. Two of them then lose power and
return whole, and wait for ever.

**Cause.** A record that is begun for one member neither completes nor makes way for another: `follow_attendance`, in
`records.rs`, stays at `Unsettled`.

**What was tried.** Let the record leave that state. A trial of that made the reproduction pass. It was not tested further, or
kept.

**Test,** expected to fail:
[`h14_two_down_and_nobody_on_record_as_away`](../../crates/sim/open-bugs/h14_two_down_and_nobody_on_record_as_away).
