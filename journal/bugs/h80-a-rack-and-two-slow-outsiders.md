# H80: a rack can take over 30 s to go on without two slow outsiders

**Status: open.** Found by the simulator, in one of 2,000 seeds of `--climate unruly` (7700745, at cf1e064).

**How it shows.** Three healthy members share a labelled rack, and `--fsync-window` is 5 s. The other two, one of them the leader, have disks that take seconds
for a sync. The three took no write for 30 s. Nothing is lost.

**Cause.** The delays add up. In that seed the slow leader took 16 s to make way. Its late votes then failed three elections and cut a fourth short, which took 8 s, although the three had
been asked for permits. The first commit then had to age for W.

**Leads,** not tried. A candidate could do without a fourth vote sooner if it already has permits. The followers could depose a slow leader sooner when W is long.

**Test,** expected to fail:
[`h80_a_rack_and_two_slow_outsiders_with_a_long_window`](../../crates/sim/open-bugs/h80_a_rack_and_two_slow_outsiders_with_a_long_window).
