# H2716: a keeper whose disk has failed is never healed

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** The keeper runs on, reports its disk, and does not count. The healer logs nothing, `fleet heal` exits with 0, and `caulk_heal_overdue` is 0. Voters on such a disk are healed.

**Cause.** `contact_with` in `node/src/log/standing.rs` reports `answers: true` for any keeper that the leader hears.

**Fix.** A reply in which a keeper refuses entries does not count as an answer in the leader's `contact`. So its silence dates from the failure. The protocol's own view of the keeper is unchanged.

A full keeper's replies look the same. A test of the first fix showed that such a keeper, which is never replaced, then stood in the queue before a dead one for good, and made its rack look dark.
So the healer asks a keeper that refuses entries, and takes it for silent only if it reports a bad disk.

**Cost.** One more question in each round for such a keeper. `/status` shows a full keeper's `contact` as silent.

**Test.** [`h2716_a_keeper_whose_disk_has_failed_is_never_healed`](../../bug-tests/fixed/h2716_a_keeper_whose_disk_has_failed_is_never_healed.py), and [`h2716_a_full_keeper_keeps_a_dead_one_from_being_healed`](../../bug-tests/fixed/h2716_a_full_keeper_keeps_a_dead_one_from_being_healed.py).
