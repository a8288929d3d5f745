# H2716: a keeper whose disk has failed is never healed

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** The keeper runs on, reports its disk, and does not count. The healer logs nothing, `fleet heal` exits with 0, and `caulk_heal_overdue` is 0. Voters on such a disk are healed.

**Cause.** `contact_with` in `node/src/log/standing.rs` reports `answers: true` for any keeper that the leader hears.

**Fix.** A reply in which a keeper refuses entries does not count as an answer in the leader's `contact`. So its silence dates from the failure. The protocol's own view of the keeper is unchanged.

**Cost.** A keeper that is full counts as silent too, since its replies look the same. The healer asks it, finds a disk that works, and leaves it. `CaulkNotHealed` fires if that lasts.

**Test.** [`h2716_a_keeper_whose_disk_has_failed_is_never_healed`](../../bug-tests/fixed/h2716_a_keeper_whose_disk_has_failed_is_never_healed.py).
