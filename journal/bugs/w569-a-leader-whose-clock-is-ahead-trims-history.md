# W569: a leader whose clock is ahead trimmed history

**Status: fixed.** Found by a test with wrong clocks.

**How it showed.** A member whose clock was an hour ahead trimmed, as soon as it led, history that `--retain-time 10m` should have kept.

**Cause.** `service/trimming.rs` took one leader's wall clock from another's.

**Fix.** Each process notes, by its monotonic clock, when it first saw each trim unit, and trims only by that. The lease clock would not do:
it stands still in an idle cluster, and the units would need a new format to carry it.

**Cost.** A process counts all that it finds on its disk as new. So after its start the history can grow to twice `--retain-time`, within
`--max-retain-bytes` and the disks' room. `history_s` in `/status` still takes the wall clocks' word if they show a longer history.

**Tests.** Script `trimming/a_leader_whose_clock_is_ahead_keeps_the_history`.
