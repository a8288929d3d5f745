# H2730: a large lease deposes leader after leader

**Status: open.** A test of the system's limits found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** A lease ends whose keys' names have 128 MB, which is within the limit, on disks of 8 to 16 MB a second. Writes stopped for over 30 s on end in 10 of 10 runs with five voters, and once for about 100 s.
Up to seven leaders failed in turn, and no client can call the expiry off. The same deletion by a call costs 11 s, which is [H961](h961-writes-wait-behind-a-huge-entry.md).

**What helps.** Spread the keys over several leases.

**Cause,** by reading. `LongWrite::of` in `consensus/src/context/long_write.rs` allows 12 s at most, a leader sends nothing before its own sync, and `expire_leases` in `proposer/builder.rs`
has each successor write the entry again.

**Lead.** Keep heartbeats going while a long write gets on, or double the allowance with each failed leader.

**Test,** expected to fail: [`h2730_a_large_lease_deposes_leader_after_leader`](../../bug-tests/open/h2730_a_large_lease_deposes_leader_after_leader.py).
