# H2730: a large lease deposed leader after leader

**Status: fixed.** A test of the system's limits found it, at 5d6fa5e9.

**How it showed.** A lease ended whose keys' names had 128 MB, which is within the limit, on disks of 8 to 16 MB a second. Writes stopped for over 30 s on end in 10 of 10 runs with five voters, and once for about 100 s.
Up to seven leaders failed in turn, and no client could call the expiry off.

**Cause.** The entry took longer to write than the 12 s that a leader may ask for, and each successor wrote it again.

**Fix.** From version 5 the names go into [a preface](../prefaces.md), no faster than the leader can prepare segments. On disks of 10 MB a second the leader now stays, and the longest gap in writes was 2 s.

**Cost.** The lease ends only once the names are stored, which took about 30 s there.

**Test.** The script [`h961_writes_pass_a_huge_deletion`](../../crates/sim/scripts/leases/h961_writes_pass_a_huge_deletion). The wait for segments was shown only on real processes, and has no test.
