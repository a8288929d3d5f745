# H2716: a keeper whose disk has failed is never healed

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** The keeper runs on, reports its disk, and does not count. The healer logs nothing, `fleet heal` exits with 0, and `caulk_heal_overdue` is 0. Voters on such a disk are healed.

**What helps.** Stop the keeper, or retire its machine.

**Cause.** `contact_with` in `node/src/log/standing.rs` reports `answers: true` for any keeper that the leader hears.

**Lead.** Date a keeper's silence from when its disk failed.

**Test,** expected to fail: [`h2716_a_keeper_whose_disk_has_failed_is_never_healed`](../../bug-tests/open/h2716_a_keeper_whose_disk_has_failed_is_never_healed.py).
