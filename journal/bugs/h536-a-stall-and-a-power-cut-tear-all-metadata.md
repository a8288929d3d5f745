# H536: a stall and a power cut tear every copy of a voter's metadata

**Status: fixed.** That needs version 3. A test of outages on real processes found it.

**How it showed.** With keepers, the two voters outside a rack of three stall for 0.4 s. The rack then loses power, and tears what it wrote in its last
second. n1 returns. n1 has no readable metadata, and waits for a second member of its rack.

**Cause.** A stall of 150 ms flips the flag "on keepers", and `Records::may_stand_for` lets no copy rest across that. So all four are overwritten
within one window.

**Fix.** The flag changes only when [the gates](../the-keepers-gate.md) open, after 3 s. By then five voters have named a trio, which overwrites every
copy with or without keepers. No copy may rest across it, since the flag is what exposes an old image of a keeper.

**Cost.** [H830](h830-keepers-stand-in-only-after-five-seconds.md). Where the gates are open already, a stall still flips the flag.

**Tests.** Program `h536_a_stall_and_a_power_cut_tear_all_metadata`. Script `keepers/a_stall_puts_no_voter_on_keepers`.
