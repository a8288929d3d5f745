# H941: over slow disks or links, a renewal took several commits

**Status: fixed.** A test with etcd's Go client found it.

**How it showed.** Sessions ended with no election, where etcd kept them all.

| Three members | Renewals before | Sessions lost | The first renewal now | Later ones | Sessions lost |
|---|---|---|---|---|---|
| Syncs of 500 ms, writes of up to 3.5 s, leases of 10 s | 11 to 14 s | 10 of 10 | 3.0 to 4.7 s | Up to 2.5 s | None |
| One down, a round trip of 300 ms, leases of 5 s | 5.3 s | 9 of 10 | 3.2 s | 0.6 s | None |

**Cause.** Every answer was older than the grace, so the member renewed the lease again with [a margin](w59-a-far-member-promises-too-long.md). Each margin took an entry.
The first was too small, and often the second. The next renewal began again with none.

**Fix.** The rule by which an answer is too old is unchanged.

- An election restarts a lease with the widest margin that has been logged for it. So a renewal that asks for no more than the committed one needs no entry.
- A member asks for a margin from the start while its last answer needed one, or its syncs take longer than the grace.
- A margin allows for eight of the member's syncs, and the first is always two graces.
- While a renewal waits for its commit, the leader's confirmations overlap, so that its answer is a round trip younger.

**What failed.** Without the margin from the start on slow disks, the first renewal took 6.6 to 9.1 s, and 1 to 3 sessions ended.
Telling the client a shorter time to live would need no entry, but some clients ignore that field.

**Cost.** A dead holder's lease ends later by its margin, which is 4.5 s with syncs of 500 ms. A lease's first late renewal in each term still takes a commit.

**Tests.** [`renewals_over_a_long_round_trip_wait_for_no_commit`](../../crates/sim/scripts/leases/renewals_over_a_long_round_trip_wait_for_no_commit),
`a_margin_follows_the_age_of_the_answer_within_bounds`, and the planted bug `margin-is-never-logged`.
