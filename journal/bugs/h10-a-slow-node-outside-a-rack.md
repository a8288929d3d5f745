# H10: a slow node outside a rack keeps it from its permits

**Status: open.**

**How it shows.** Three healthy members share a labelled rack. With a slow leader outside it, writes never resume. With a slow
voter, they stop for up to 57 s. With `--fsync-window 5s` and no labels there were also gaps of 54 s, which nobody has traced.

**Cause.** The rack's 10 s of patience begin again with each campaign. A slow leader's attempt to make way lapses inside its own
sync.

**Lead.** Waive the 10 s once the network is seen to work. That much was tried. A transfer must also outlast the leader's sync.
No trial was tested further, or kept.

**Tests,** expected to fail:

- [`h10_a_slow_leader_outside_the_rack_stops_writes`](../../crates/sim/open-bugs/h10_a_slow_leader_outside_the_rack_stops_writes)
- [`h10_a_slow_voter_keeps_a_rack_from_its_permits`](../../crates/sim/open-bugs/h10_a_slow_voter_keeps_a_rack_from_its_permits)
