# H536: a stall and a power cut tear every copy of a voter's metadata

**Status: open.** A test of outages on real processes found it.

**How it shows.** With keepers, the two voters outside a rack of three stall for 0.4 s. The rack then loses power, and tears what it wrote in its last
second. n1 returns. n1 has no readable metadata, and waits for a second member of its rack.

**Cause.** A stall of 150 ms flips the flag "on keepers", and `Records::may_stand_for` lets no copy rest across that. So all four are overwritten
within one window.

**Lead.** Let one copy rest.

**Test,** expected to fail: [`h536_a_stall_and_a_power_cut_tear_all_metadata`](../../bug-tests/open/h536_a_stall_and_a_power_cut_tear_all_metadata.py).
