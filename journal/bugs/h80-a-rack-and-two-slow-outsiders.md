# H80: a rack could take over 30 s to go on without two slow outsiders

**Status: fixed.** Found by the simulator, in one of 2,000 seeds of `--climate unruly` (7700745, at cf1e064).

**How it showed.** Three healthy members shared a labelled rack, and `--fsync-window` was 5 s. The other two, one of them the leader, had disks that took seconds
for a sync. The three took no write for 30 s. Nothing was lost.

**Cause.** The slow leader took 16 s to make way, and the permits, the first entry and the write then had to age for 5 s each. It needed four syncs to see that it was slow. And it
recorded the other outsider as away just then, so that its request to its successor waited for every copy of the metadata.

**Fix.** A delay of two election timeouts or more counts twice towards being slow. A leader that is making way changes no records.

**Cost.** A leader makes way after three very slow syncs in a row, where it took four. With such a window the margin stays small: three windows are half of promise 5's time.

**Test.** Script `racks/a_rack_and_two_slow_outsiders_with_a_long_window`. That seed passes too.
